#include "base/core/enum_names.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

namespace crossflow {

Result<std::size_t> find_name_index(std::string_view setting, std::span<const std::string_view> names,
                                    std::string_view text) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (boost::algorithm::iequals(names[index], text)) return index;
  }
  return make_error(ErrorCode::InvalidArgument, "{} is '{:.80}', expected one of: {}", setting, text,
                    fmt::join(names, ", "));
}

}  // namespace crossflow
