// The open handoffs of one end of a link, in the order of their IDs.
#pragma once

#include <boost/container/deque.hpp>

namespace crossflow {

/// Feedback scans thousands of handoffs that have left the cache. The blocks of std::deque hold only two, which defeats
/// the hardware's prefetching and costs an allocation for each pair.
template <typename Handoff>
using HandoffQueue =
    boost::container::deque<Handoff, void, boost::container::deque_options_t<boost::container::block_bytes<2048>>>;

}  // namespace crossflow
