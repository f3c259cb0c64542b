// A pack is one gzip file with several permanent records of one directory. The name of each record stays, as a hard
// link to the pack, so packing cannot affect an exclusive create or a test for existence.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

/// A read of one record decompresses its whole pack. Only a pack of one record may be larger.
inline constexpr std::size_t kPackTextBytes = 64 << 10;
/// A larger record is not packed.
inline constexpr std::size_t kMaxPackedRecordBytes = 16 << 20;

/// Each record is the line "SIZE NAME", and SIZE bytes of text.
Result<std::string> encode_record_pack(std::span<const StoreRecord> records);
/// Returns nullopt unless `file` is an intact pack with the record `key`, which must be in an area that is packed.
std::optional<std::string> find_packed_record(std::string_view file, std::string_view key);

/// Splits `records` by directory and kPackTextBytes, and calls StoreBackend::write_pack() for each part.
Result<> pack_records(StoreBackend& backend, std::vector<StoreRecord> records);

}  // namespace crossflow
