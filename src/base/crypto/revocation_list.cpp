#include "base/crypto/revocation_list.hpp"

#include <sstream>

#include "base/core/timestamp.hpp"

namespace crossflow {
namespace {
constexpr std::string_view kLabel = "Revoked:";
}

std::string format_revocation(const NodeIdentity& identity, WallTime time) {
  return fmt::format("{} {} {} {}\n", kLabel, identity.id, format_timestamp(time), identity.name);
}

Result<RevocationTimes> parse_revocations(const std::string& ca_certificate_pem) {
  RevocationTimes revocations;
  std::istringstream lines(ca_certificate_pem);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string word;
    if (fields >> word; word != kLabel) continue;
    NodeId id = 0;
    fields >> id >> word;
    const Result<WallTime> time = parse_timestamp(word);
    if (!time) return make_error(ErrorCode::InvalidArgument, "the line {:?} is not '{} ID TIME NAME'", line, kLabel);
    revocations.emplace(id, *time);
  }
  return revocations;
}

}  // namespace crossflow
