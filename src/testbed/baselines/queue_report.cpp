#include "testbed/baselines/queue_report.hpp"

#include "testbed/baselines/queue_report.pb.h"

namespace crossflow {

Bytes encode_queue_report(const QueueReport& report) {
  backpressure::Report encoded;
  encoded.set_hop_distance_plus_one(report.hop_distance ? *report.hop_distance + 1 : 0);
  encoded.mutable_queue_lengths()->Add(report.queue_lengths.begin(), report.queue_lengths.end());
  return to_bytes(as_byte_view(encoded.SerializeAsString()));
}

Result<QueueReport> parse_queue_report(ByteView bytes) {
  backpressure::Report encoded;
  if (!encoded.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return make_error(ErrorCode::Corrupt, "queue report of {} bytes is malformed", bytes.size());
  QueueReport report{.queue_lengths = {encoded.queue_lengths().begin(), encoded.queue_lengths().end()}};
  if (report.queue_lengths.size() > kMaxTenantClasses) {
    return make_error(ErrorCode::Corrupt, "queue report has {} classes, limit is {}", report.queue_lengths.size(),
                      kMaxTenantClasses);
  }
  if (encoded.hop_distance_plus_one() > 0) report.hop_distance = encoded.hop_distance_plus_one() - 1;
  return report;
}

}  // namespace crossflow
