// A client of a node's HTTP API (docs/cli.md).
#pragma once

#include <memory>
#include <string>

#include "api/client/http_client.hpp"
#include "api/common/api_types.hpp"
#include "api/common/read_lease.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

class FileReader;
struct NodeReport;

/// Blocking, and for one thread at a time. It connects on first use, keeps the connection, and reconnects after the
/// node restarts. Each call returns the node's own error, or Unavailable if the node does not answer.
class ApiClient {
 public:
  static constexpr Duration kDefaultTimeout = 120s;

  /// A call fails once the node has made no progress for `timeout`, in addition to the time of a long poll. After
  /// `deadline`, that time is two seconds, and once a call has exceeded it, all later calls fail at once.
  explicit ApiClient(std::string socket_path, Duration timeout = kDefaultTimeout, OptionalTime deadline = std::nullopt)
      : http_(std::move(socket_path), timeout, deadline) {}

  /// Streams `contents`, and returns once the file is durable. NoSpace is a refusal; if request.size is set and above
  /// 64 KiB, `contents` has then not been read. After Unavailable the file may have been accepted: retry with the same
  /// request.file_id and a new reader.
  Result<SubmitResponse> submit_file(const SubmitRequest& request, ContentReader& contents);
  /// As submit_file(), but the node reads the file itself, and renames it if `may_move` and it can. Fails with
  /// InvalidArgument if the descriptor did not reach the node, or for a copy of less than kMinAttachedFileBytes.
  Result<SubmitResponse> submit_descriptor(const SubmitRequest& request, const AttachedFile& file, bool may_move);

  /// Waits up to `timeout` for the transfer to become final, and returns its status in either case.
  Result<TransferReport> get_transfer(const TransferKey& key, Duration timeout = 0s);
  Result<std::vector<TransferReport>> list_transfers(const TransferFilter& filter, const TransferPage& page);
  Result<std::vector<TransferReport>> list_all_transfers(const TransferFilter& filter);
  /// Returns the events after `cursor`, waiting up to `timeout` for the first. An empty cursor selects the start of the
  /// node's process, and "latest" the present.
  Result<EventPage> poll_events(const std::string& cursor, Duration timeout);

  /// Returns up to `length` bytes of the spooled copy of a Conflict or Failed transfer; none at the end of the file.
  Result<std::string> read_content(const TransferKey& key, std::uint64_t offset, std::size_t length);

  /// `change` is "cancel", "discard", "pause" or "resume".
  Result<TransferReport> change_transfer(const TransferKey& key, std::string_view change);
  Result<TransferReport> set_priority(const TransferKey& key, Priority priority);

  Result<ProtectedPaths> list_protected_paths();
  /// Asks the satellite, which may have CAP_LEASE, whether `file` has a writer.
  Result<WriterState> detect_writer(const FileReader& file);

  /// See api/common/node_report.hpp. Succeeds on every role, as soon as the node is ready.
  Result<NodeReport> get_node_report();
  /// Returns once the node has read its configuration file again and applied the reloadable keys.
  Result<> reload_configuration();

 private:
  HttpClient http_;
};

}  // namespace crossflow
