// The part of the spool's encoding that repairs a description whose location the index records.
#pragma once

#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

/// A description's checksum covers neither its magic nor its length, but scan_pack() needs both. Restores them in the
/// first description of `handle` in `pack_bytes` whose checksum matches, and returns whether there is one.
bool restore_description_header(MutableByteView pack_bytes, const SpoolHandle& handle);

}  // namespace crossflow
