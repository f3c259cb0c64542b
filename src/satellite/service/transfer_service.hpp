// A satellite's transfers, for threads other than the node's.
#pragma once

#include "daemon/runtime/task_queue.hpp"
#include "satellite/service/transfer_events.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

class SatelliteNode;
class UploadJournal;

struct ExportResponse {
  TransferStatus status;
  std::string losses;  ///< Empty if every byte was readable.
};

/// Construct it on the node's thread. Its members are thread-safe, and those that return a Result block.
class TransferService {
 public:
  /// Calls one of the Sender's members that take a ChangeCallback.
  using Change = std::function<void(Sender&, const TransferKey&, Sender::ChangeCallback, TimePoint now)>;

  TransferService(SatelliteNode& node, TaskQueue& tasks, UploadJournal& uploads);

  /// Returns once the file is durable. Any later call finds the transfer. Fails with Conflict if the file ID belongs
  /// to a transfer that will not be delivered.
  Result<SubmitResponse> submit_file(const SubmitRequest& request, ContentReader& contents);
  /// Waits until the transfer is final or `deadline` has passed.
  Result<TransferReport> wait_for_transfer(const TransferKey& key, TimePoint deadline);
  Result<std::vector<TransferReport>> list_transfers(const TransferFilter& filter, const TransferPage& page);
  Result<TransferReport> change_transfer(const TransferKey& key, const Change& change);
  /// Returns up to `length` bytes of the spooled copy. Fails with Conflict unless the state is Conflict or Failed, so
  /// that the API's clients cannot read one another's ordinary files.
  Result<std::string> read_content(const TransferKey& key, std::uint64_t offset, std::size_t length);
  /// Submits the spooled copy of a Conflict or Failed transfer under `new_file_id`, which must differ from its own.
  /// Fails with Corrupt unless the copy has its SHA-256. The transfer itself stays until it is cancelled.
  Result<SubmitResponse> resend_transfer(const TransferKey& key, const std::string& new_file_id);
  /// As resend_transfer(), but sends the readable bytes as FILE_ID.partial, whatever their hash.
  Result<ExportResponse> export_transfer(const TransferKey& key, const std::string& new_file_id);
  /// If `request` has the ID of a failed transfer, gives it that name and metadata, so that it can replace the copy.
  Result<> match_failed_transfer(SubmitRequest& request);
  /// These apply to the content `name` that no record describes, as the spool's fault lists it.
  Result<SubmitResponse> send_unidentified_file(const std::string& name, SubmitRequest request);
  Result<> remove_unidentified_file(const std::string& name);

  [[nodiscard]] TransferEvents& get_events() { return events_; }
  /// Only for the node's thread.
  [[nodiscard]] TransferReport make_report(TransferStatus status, TimePoint now) const;
  [[nodiscard]] bool is_closed() const { return tasks_.is_closed(); }

 private:
  /// As submit_file(), but also accepts a replacement under another name.
  Result<SubmitResponse> upload_file(const SubmitRequest& request, ContentReader& contents);
  /// Passes segments to the sender while it copies the rest.
  Result<AcceptedFile> stream_upload(FileUpload& upload);
  Result<TransferReport> get_transfer(const TransferKey& key);
  Result<SpoolRecord> find_undeliverable_record(const TransferKey& key);
  /// Returns the record that a resend or an export copies to `new_file_id`.
  Result<SpoolRecord> find_copied_record(const TransferKey& key, const std::string& new_file_id);

  SatelliteNode& node_;
  TaskQueue& tasks_;
  UploadJournal& uploads_;
  TransferEvents events_;
  std::atomic<unsigned> upload_count_ = 0;
};

}  // namespace crossflow
