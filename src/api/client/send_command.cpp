#include "api/client/send_command.hpp"

#include <fcntl.h>

#include <atomic>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "api/client/http_client.hpp"
#include "api/client/producer_process.hpp"
#include "api/client/send_inputs.hpp"
#include "api/client/transfer_waiter.hpp"
#include "api/common/api_json.hpp"
#include "api/common/guarded_file.hpp"
#include "api/common/protected_files.hpp"
#include "base/core/format_units.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"
#include "base/naming/product_metadata.hpp"

namespace crossflow {
namespace {

constexpr Duration kEventPollInterval = 250ms;
constexpr std::size_t kJobCount = 16;
/// Concurrent small files share one sync of the spool, so their rate follows this count (journal/small-files.md).
constexpr std::size_t kSmallFileJobCount = 64;

/// The client chooses the ID, so that a retry after a lost response cannot add the file twice.
std::string generate_file_id() {
  std::array<std::uint8_t, 16> bytes{};
  fill_secure_random(bytes);
  return to_hex(bytes);
}

Result<> set_deadline(const std::string& text, SubmitRequest& request) {
  const WallTime now = WallTime::clock::now();
  char* end = nullptr;
  const double seconds = std::strtod(text.c_str(), &end);
  request.is_deadline_absolute = text.empty() || *end != '\0';
  if (request.is_deadline_absolute) {
    ASSIGN_OR_RETURN(request.deadline, parse_deadline_time("--deadline, which is no number of seconds,", text, now));
  } else if (seconds >= 0 && seconds <= kMaxDeadlineSeconds) {
    request.deadline = now + from_seconds(seconds);
  } else {
    return make_error(ErrorCode::InvalidArgument, "--deadline is {}; expected 0 to {} seconds", text,
                      kMaxDeadlineSeconds);
  }
  return {};
}

Result<SubmitRequest> make_common_request(const std::string& tenant, const SendOptions& options) {
  SubmitRequest request{.tenant = tenant};
  ASSIGN_OR_RETURN(request.priority, parse_priority(options.priority));
  if (options.deadline) RETURN_IF_ERROR(set_deadline(*options.deadline, request));
  ASSIGN_OR_RETURN(request.removal, parse_removal_terms(options.is_evictable, options.expiry));
  for (const std::string& entry : options.metadata) {
    const std::size_t separator = entry.find('=');
    if (separator == 0 || separator == std::string::npos) {
      return make_error(ErrorCode::InvalidArgument, "--metadata is \"{}\"; expected KEY=VALUE", entry);
    }
    if (!request.metadata.emplace(entry.substr(0, separator), entry.substr(separator + 1)).second) {
      return make_error(ErrorCode::InvalidArgument, "--metadata has the key \"{}\" twice", entry.substr(0, separator));
    }
  }
  if (const auto& original = options.replaced_file_id) {
    RETURN_IF_ERROR(validate_file_id(*original));
    if (options.file_id == original)
      return make_error(ErrorCode::InvalidArgument, "--file-id equals --replaces, but a file ID is released only once");
    request.metadata[kReplacedIdKey] = *original;
  }
  return request;
}

struct OpenedFile {
  explicit OpenedFile(FileReader opened) : reader(std::move(opened)) {}

  [[nodiscard]] ContentReader& get_contents() {
    if (producer_output) return *producer_output;
    return guard ? static_cast<ContentReader&>(*guard) : reader;
  }

  [[nodiscard]] Result<> check_unchanged() const {
    if (guard) RETURN_IF_ERROR(guard->check_finished());
    if (reader.has_changed()) return make_error(ErrorCode::Conflict, "it changed before the node could accept it");
    return {};
  }

  /// The node follows a descriptor to the file's present path, which only --move of that very path may remove.
  [[nodiscard]] bool is_movable() const { return is_moved && guard && guard->has_original_path(); }

  Result<> remove_file() {
    const Result<> result = guard && is_moved ? guard->remove_file() : Result<>();
    if (result) return {};
    return make_error(result.error().code, "the file was sent, but not removed: {}", result.error().message);
  }

  FileReader reader;
  std::optional<GuardedFile> guard;  ///< For --move, and for any file that has a lease.
  std::optional<ProducerOutput> producer_output;
  bool is_moved = false;
};

class SendCommand {
 public:
  SendCommand(const ClientOptions& client_options, const SendOptions& options, CommandOutput& output)
      : client_options_(client_options), options_(options), output_(output) {}

  Result<> run() {
    ASSIGN_OR_RETURN(common_request_, make_common_request(client_options_.tenant, options_));
    SendInputs inputs = options_.runs_command ? SendInputs{.files = {{.path = options_.paths[0], .is_named = true}}}
                                              : expand_send_paths(options_.paths);
    if ((options_.file_id || options_.name || options_.replaced_file_id) &&
        inputs.files.size() + inputs.errors.size() > 1) {
      return make_error(ErrorCode::InvalidArgument,
                        "--replaces, --file-id and --name apply to one file, but several are selected");
    }
    for (const Error& error : inputs.errors) output_.print_error(error);
    if (options_.product_id) {
      if (const Result<> result = validate_file_id(*options_.product_id); !result)
        return make_error(ErrorCode::InvalidArgument, "--product is not a valid ID: {}", result.error().message);
      if (!inputs.errors.empty())
        return make_error(ErrorCode::InvalidArgument, "the product is incomplete, so nothing is sent");
    }
    for (const std::string& directory : inputs.empty_directories) {
      if (options_.removes_files && is_removal_directory(directory) && rmdir(directory.c_str()) == 0) continue;
      print_notice(fmt::format("warning: the empty directory {} is not sent; only files are", directory));
    }
    for (const std::string& path : inputs.deleted_files) {
      if (options_.removes_files && finish_interrupted_deletion(path)) continue;
      print_notice(fmt::format("warning: {} is not sent; it is a deleted file that is still open", path));
    }
    if (inputs.files.empty()) {
      if (inputs.errors.empty()) print_notice("no files to send");
      if (!options_.waits || !options_.product_id) return {};
    }

    ApiClient client = make_client();
    ASSIGN_OR_RETURN(const EventPage start,
                     retry_request(options_.retries, [&] { return client.poll_events("latest", 0s); }));
    ASSIGN_OR_RETURN(ProtectedPaths protected_paths,
                     retry_request(is_persistent(), [&] { return client.list_protected_paths(); }));
    protected_files_.emplace(std::move(protected_paths));
    if (options_.waits) tracker_.emplace(start.cursor);
    if (options_.product_id) RETURN_IF_ERROR(describe_product(client, *options_.product_id, inputs.files));
    submit_files(client, inputs.files);
    if (!tracker_) return {};
    for (TransferStatus& status : accepted_) status = tracker_->get_latest_status(status);
    return wait_for_transfers(client, tracker_->get_cursor(), accepted_, deadline_, output_.get_progress(),
                              std::bind_front(&SendCommand::print_result, this));
  }

 private:
  [[nodiscard]] ApiClient make_client() const {
    return ApiClient(client_options_.socket_path, ApiClient::kDefaultTimeout, deadline_);
  }

  [[nodiscard]] bool is_persistent() const { return options_.retries || options_.waits; }

  template <typename Request>
  std::invoke_result_t<Request> retry_request(bool may_retry, const Request& request) {
    auto result = request();
    while (!result && may_retry && wait_before_retry(result.error())) result = request();
    return result;
  }

  /// A repeated `--move` finds only the files that were refused, so the count of the first command stays in effect,
  /// and `--wait` includes that command's members.
  Result<> describe_product(ApiClient& client, const std::string& product_id, const std::vector<SendInput>& files) {
    std::set<std::string> names;
    for (const SendInput& file : files)
      names.insert(options_.name.value_or(file.name.empty() ? select_file_id("") : file.name));
    if (names.size() < files.size())
      return make_error(ErrorCode::InvalidArgument, "two files of the product have the same name");
    std::optional<std::uint64_t> file_count;
    const TransferFilter filter{.tenant = client_options_.tenant, .product_id = product_id};
    ASSIGN_OR_RETURN(const auto members,
                     retry_request(is_persistent(), [&] { return client.list_all_transfers(filter); }));
    if (tracker_) expect_earlier_members(members, names);
    for (const TransferReport& member : members) {
      names.insert(member.status.name);
      earlier_member_ids_.insert(member.status.key.file_id);
      if (!is_cancelled(member.status.state)) member_ids_by_name_[member.status.name] = member.status.key.file_id;
    }
    if (!members.empty()) file_count = members.back().status.product.file_count;
    if (file_count && names.size() > *file_count) {
      return make_error(ErrorCode::Conflict, "product {} was declared with {} files, and these would make it {}",
                        product_id, *file_count, names.size());
    }
    common_request_.metadata[kProductIdKey] = product_id;
    // A count of 1 would complete the product with its replacement alone.
    if (!file_count && options_.replaced_file_id) {
      if (common_request_.metadata.contains(kProductFileCountKey)) return {};
      return make_error(ErrorCode::InvalidArgument,
                        "this node does not know how many files product {} has; add --metadata {}=COUNT", product_id,
                        kProductFileCountKey);
    }
    common_request_.metadata[kProductFileCountKey] = std::to_string(file_count.value_or(files.size()));
    return {};
  }

  /// A replacement has the name of its original. The clock can step between them, so both count unless the original
  /// is cancelled.
  void expect_earlier_members(const std::vector<TransferReport>& members, const std::set<std::string>& own_names) {
    const auto is_withdrawn = [](const TransferStatus& status) {
      return status.state == TransferState::Cancelling || is_cancelled(status.state);
    };
    std::multimap<std::string_view, WallTime> accepted_times;
    for (const TransferReport& member : members) {
      if (!is_withdrawn(member.status)) accepted_times.emplace(member.status.name, member.status.accepted_time);
    }
    for (const TransferReport& member : members) {
      const TransferStatus& status = member.status;
      const auto [first, last] = accepted_times.equal_range(status.name);
      const auto is_later = [&](const auto& entry) { return entry.second >= status.accepted_time; };
      const bool is_replaced = is_withdrawn(status) && std::any_of(first, last, is_later);
      if (is_replaced || own_names.contains(status.name)) continue;
      tracker_->expect_transfer(status.key);
      handle_accepted({status, /*is_duplicate=*/true});
    }
  }

  /// The ground counts file IDs, so a second ID for a member's name would complete the product early.
  [[nodiscard]] Result<> check_distinct_member(const std::string& name, const std::string& file_id) const {
    const auto member = member_ids_by_name_.find(name);
    if (member == member_ids_by_name_.end() || earlier_member_ids_.contains(file_id) ||
        common_request_.metadata.contains(kReplacedIdKey))
      return {};
    return make_error(ErrorCode::Conflict, "the product already has a member '{}'; to replace it, add --replaces {}",
                      name, member->second);
  }

  [[nodiscard]] std::string select_file_id(const std::string& name) const {
    if (options_.file_id) return *options_.file_id;
    if (!options_.product_id) return generate_file_id();
    // A repeated command must not add members to the product.
    const std::string origin = options_.replaced_file_id.value_or(*options_.product_id + "/" + name);
    return to_hex(compute_sha256(as_byte_view(origin))).substr(0, 32);
  }

  /// Further connections could exceed the node's limit, so they need a command that retries.
  [[nodiscard]] std::size_t select_job_count(const std::vector<SendInput>& files) const {
    const auto is_small = [](const SendInput& file) { return file.size < kMinAttachedFileBytes; };
    return options_.job_count.value_or(is_persistent() && std::ranges::all_of(files, is_small) ? kSmallFileJobCount
                                                                                               : kJobCount);
  }

  void submit_files(ApiClient& event_client, const std::vector<SendInput>& files) {
    for (const SendInput& file : files) total_bytes_ += file.size;
    std::atomic<std::size_t> next_index = 0;
    std::vector<std::future<void>> jobs(std::min(select_job_count(files), files.size()));
    for (std::future<void>& job : jobs) {
      job = std::async(std::launch::async, [&] {
        ApiClient client = make_client();
        for (std::size_t index = next_index++; index < files.size(); index = next_index++) {
          if (const Result<> result = submit_file(client, files[index]); !result) {
            const std::scoped_lock lock(mutex_);
            output_.print_error(result.error());
          }
        }
      });
    }
    for (std::future<void>& job : jobs) {
      while (job.wait_for(kEventPollInterval) != std::future_status::ready) {
        if (tracker_) std::ignore = tracker_->read_events(event_client);  // The final wait reports a lasting error.
      }
      job.get();  // An exception has left files unsent, so it must fail the command.
    }
  }

  Result<> submit_file(ApiClient& client, const SendInput& input) {
    const auto describe_error = [&](const Error& error) {
      return Error{error.code, fmt::format("cannot send {}: {}", input.path, error.message)};
    };
    ASSIGN_OR_RETURN(std::unique_ptr<OpenedFile> file, open_file(input).map_error(describe_error));
    ASSIGN_OR_RETURN(const SubmitResponse response, upload_file(client, input, *file).map_error(describe_error));
    handle_accepted(response);
    // The next reader of a shared standard input continues after the accepted bytes.
    if (input.path == kStandardInputPath) lseek(STDIN_FILENO, static_cast<off_t>(file->reader.get_offset()), SEEK_SET);
    if (!check_deliverable(response.status)) return {};
    if (!options_.waits || !options_.file_id || !response.is_duplicate) return file->remove_file();
    // An ID is often repeated because the ground has lost the file, so the original stays until the ground confirms.
    repeated_file_ = std::move(file);
    return {};
  }

  Result<FileReader> open_reader(const SendInput& input, bool is_literal) {
    if (options_.runs_command) {
      FileDescriptor output;
      ASSIGN_OR_RETURN(producer_id_, spawn_producer(options_.paths, output));
      return FileReader::from_descriptor(std::move(output), "its output");
    }
    if (input.path == kStandardInputPath) return FileReader::open_standard_input();
    return FileReader::open(input.path, is_literal ? 0 : O_NOFOLLOW | O_NONBLOCK);
  }

  Result<std::unique_ptr<OpenedFile>> open_file(const SendInput& input) {
    if (std::error_code error; options_.removes_files && std::filesystem::is_symlink(input.path, error))
      return make_error(ErrorCode::InvalidArgument, "--move would remove only the symbolic link; give its target");
    const bool is_literal = input.is_named && !options_.removes_files;
    ASSIGN_OR_RETURN(FileReader reader, open_reader(input, is_literal));
    auto file = std::make_unique<OpenedFile>(std::move(reader));
    if (options_.runs_command) {
      file->producer_output.emplace(file->reader, producer_id_);
    } else if (const mode_t mode = file->reader.read_status().st_mode;
               (S_ISFIFO(mode) || S_ISSOCK(mode)) && !options_.assumes_finished) {
      return make_error(ErrorCode::InvalidArgument,
                        "the end of a pipe does not show whether its producer has succeeded; use `send --exec -- "
                        "PRODUCER`, or add --assume-finished");
    }
    RETURN_IF_ERROR(is_literal ? protected_files_->check_sendable(file->reader)
                               : protected_files_->check_ordinary_file(file->reader));
    if (options_.removes_files) {
      if (input.path == kStandardInputPath || !file->reader.get_version())
        return make_error(ErrorCode::InvalidArgument, "--move needs a regular file");
      RETURN_IF_ERROR(guard_file(*file));
    } else if (file->reader.get_version()) {
      enable_change_detection(*file, input.path);
    }
    return file;
  }

  /// Timestamps miss some writes, so a file needs a lease that lasts until its acceptance, or else a second read.
  void enable_change_detection(OpenedFile& file, const std::string& path) {
    // A lease on standard input would outlive this process.
    const WriterState state =
        path == kStandardInputPath ? WriterState::Unknown : file.guard.emplace(file.reader).get_writer_state();
    if (state == WriterState::Absent) return;
    if (state == WriterState::Present)
      print_notice(fmt::format("warning: {} is open for writing; its present contents are sent", path));
    file.guard.reset();
    file.reader.enable_second_read();
  }

  Result<> guard_file(OpenedFile& file) {
    file.is_moved = true;
    const GuardedFile& guard = file.guard.emplace(file.reader, [this, &file] {
      const WriterState state = retry_request(is_persistent(), [&] {
                                  return make_client().detect_writer(file.reader);
                                }).value_or(WriterState::Unknown);
      return state == WriterState::Unknown && options_.assumes_finished ? WriterState::Absent : state;
    });
    Result<> result = guard.check_finished();
    if (!result && guard.get_writer_state() == WriterState::Unknown)
      result.error().message += "; run the command as the file's owner, or add --assume-finished";
    return result;
  }

  Result<SubmitResponse> upload_file(ApiClient& client, const SendInput& input, OpenedFile& file) {
    SubmitRequest request = common_request_;
    request.name = options_.name.value_or(input.name);
    request.file_id = select_file_id(request.name);
    const TransferKey key{request.tenant, *request.file_id};
    RETURN_IF_ERROR(check_distinct_member(request.name, key.file_id));
    if (tracker_) tracker_->expect_transfer(key);
    request.size = file.reader.get_content_size();
    Result<SubmitResponse> response = submit_contents(client, request, file);
    bool replaces_copy = !response && has_found_damaged_copy(client, key, response.error());
    while (!response && file.reader.rewind_contents() &&
           (std::exchange(replaces_copy, false) ||
            (is_persistent() && wait_without_lease(input, file, response.error())))) {
      if (file.guard && file.is_moved) file.guard->restore_name();
      RETURN_IF_ERROR(file.check_unchanged());  // An empty file is never read, so no read would notice its change.
      response = submit_contents(client, request, file);
    }
    if (response || response.error().code != ErrorCode::Unavailable || !file.guard || !file.is_moved) return response;
    // A node that stops while it renames the file leaves it under its private name, or accepted in the spool.
    file.guard->restore_name();
    if (find_file_identity(input.path)) return response;
    print_notice(fmt::format("the node has taken {}; waiting for its confirmation", input.path));
    ASSIGN_OR_RETURN(TransferReport report,
                     retry_request(/*may_retry=*/true, [&] { return client.get_transfer(key); }));
    return SubmitResponse{std::move(report.status)};
  }

  /// As wait_before_retry(). A lease fails other programs' nonblocking opens, and only a move needs it between reads.
  bool wait_without_lease(const SendInput& input, OpenedFile& file, const Error& error) {
    const bool has_lease = file.guard && !file.is_moved;
    if (has_lease) release_read_lease(file.reader.get_descriptor());
    if (!wait_before_retry(error)) return false;
    if (has_lease) enable_change_detection(file, input.path);
    return true;
  }

  /// A repetition that finds the spooled copy damaged marks the transfer as failed, and the next one replaces the copy.
  bool has_found_damaged_copy(ApiClient& client, const TransferKey& key, const Error& error) const {
    if (error.code != ErrorCode::Unavailable || (!options_.file_id && !options_.product_id)) return false;
    const Result<TransferReport> report = client.get_transfer(key);
    return report && report->status.state == TransferState::Failed;
  }

  Result<SubmitResponse> submit_contents(ApiClient& client, const SubmitRequest& request, OpenedFile& file) {
    const auto on_read = std::bind_front(&SendCommand::add_progress, this);
    const bool may_move = file.is_movable();
    // Only a descriptor shows the node that a move frees as much space as it takes.
    if (request.size >= (may_move ? 1 : kMinAttachedFileBytes) && !file.reader.has_second_read()) {
      const auto check_unchanged = [&]() -> Result<> {
        if (may_move && !file.is_movable()) return make_error(ErrorCode::InvalidArgument, "it was renamed");
        return file.check_unchanged();
      };
      Result<SubmitResponse> response =
          client.submit_descriptor(request, {file.reader.get_descriptor(), on_read, check_unchanged}, may_move);
      // A renamed file is copied, and a forwarded socket passes no descriptors.
      if (response || response.error().code != ErrorCode::InvalidArgument) return response;
    }
    ObservedReader contents(file.get_contents(), [&](ByteView bytes) {
      on_read(bytes.size());
      return Result<>();
    });
    return client.submit_file(request, contents);
  }

  /// Returns false if a retry is pointless or too late.
  bool wait_before_retry(const Error& error) {
    if (!is_retryable(error.code) || (deadline_ && TimePoint::clock::now() + kRetryDelay > *deadline_)) return false;
    std::call_once(retry_notice_, [&] { print_notice("retrying: " + error.message); });
    std::this_thread::sleep_for(kRetryDelay);
    return true;
  }

  void print_notice(const std::string& text) {
    const std::scoped_lock lock(mutex_);
    output_.print_notice(text);
  }

  void add_progress(std::size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    read_bytes_ += byte_count;
    if (output_.get_progress().needs_refresh())
      output_.get_progress().draw_line(read_bytes_, total_bytes_, "copying to the spool");
  }

  void handle_accepted(const SubmitResponse& response) {
    const std::scoped_lock lock(mutex_);
    if (response.is_duplicate) duplicates_.insert(response.status.key);
    if (options_.waits) {
      accepted_.push_back(response.status);
    } else {
      print_result(response.status);
    }
  }

  void print_result(const TransferStatus& status) {
    const bool is_duplicate = duplicates_.contains(status.key);
    output_.print_text(client_options_.prints_json
                           ? encode_json(SubmitResponse{status, is_duplicate})
                           : fmt::format("{} {}/{} {} ({}{})\n",
                                         is_final(status.state) ? to_string(status.state) : "accepted",
                                         status.key.tenant, status.key.file_id, status.name, format_bytes(status.size),
                                         is_duplicate ? ", submitted before" : ""));
    output_.print_if_error(check_deliverable(status));
    if (repeated_file_ && status.state == TransferState::Acknowledged)
      output_.print_if_error(repeated_file_->remove_file());
  }

  const ClientOptions& client_options_;
  const SendOptions& options_;
  SubmitRequest common_request_;
  const OptionalTime deadline_ = get_deadline(options_.timeout_seconds);
  std::set<std::string> earlier_member_ids_;               // Of --product.
  std::map<std::string, std::string> member_ids_by_name_;  // Of those that are not cancelled.
  std::uint64_t total_bytes_ = 0;
  std::optional<ProtectedFiles> protected_files_;
  std::unique_ptr<OpenedFile> repeated_file_;  // The file of --file-id, if its removal awaits the receipt.
  pid_t producer_id_ = 0;                      // Of --exec.
  std::optional<SubmissionTracker> tracker_;   // For --wait.
  std::once_flag retry_notice_;
  std::mutex mutex_;  // Guards the members below while submissions run.
  CommandOutput& output_;
  std::uint64_t read_bytes_ = 0;
  std::vector<TransferStatus> accepted_;
  std::set<TransferKey> duplicates_;
};

}  // namespace

CommandOutcome run_send_command(const ClientOptions& client_options, const SendOptions& options) {
  CommandOutput output(client_options.prints_json);
  output.print_if_error(SendCommand(client_options, options, output).run());
  return output.get_outcome();
}

}  // namespace crossflow
