#include "ground/ledger/rollback_detection/file_id_marks.hpp"

#include "base/core/field_parser.hpp"

namespace crossflow {

std::string get_mark_key(const FileKey& key) { return fmt::format("{}/{}/{}", kMarkArea, key.tenant, key.file_id); }

std::string encode_mark(const HistoryHeads& heads) {
  std::string text;
  for (const auto& [chain, number] : heads) {
    if (!is_superseded(heads, chain))
      text += fmt::format("{} {} {} {}\n", chain.node, chain.start_time_ms, chain.nonce, number);
  }
  const ByteView pieces[] = {as_byte_view(text)};
  return fmt::format("{}checksum {}\n", text, compute_content_checksum(pieces));
}

HistoryHeads parse_mark(std::string_view text) {
  HistoryHeads heads;
  HistoryChain chain;
  std::uint64_t number = 0;
  std::string_view fields = text;
  while (take_number(fields, ' ', chain.node) && take_number(fields, ' ', chain.start_time_ms) &&
         take_number(fields, ' ', chain.nonce) && take_number(fields, '\n', number)) {
    heads[chain] = number;
  }
  return encode_mark(heads) == text ? heads : HistoryHeads();
}

}  // namespace crossflow
