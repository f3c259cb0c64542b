#include "client/send_command.hpp"

#include <atomic>
#include <set>
#include <thread>

#include "api/api_json.hpp"
#include "api/file_reader.hpp"
#include "base/format_units.hpp"
#include "client/send_inputs.hpp"
#include "client/transfer_waiter.hpp"
#include "crypto/secure_random.hpp"

namespace crossflow {
namespace {

/// The client chooses the ID, so that a retry after a lost response cannot add the file twice.
std::string generate_file_id() {
  std::array<std::uint8_t, 16> bytes{};
  fill_secure_random(bytes);
  return to_hex(bytes);
}

Result<SubmitRequest> make_common_request(const std::string& tenant, const SendOptions& options) {
  SubmitRequest request{.tenant = tenant};
  ASSIGN_OR_RETURN(request.priority, parse_priority(options.priority));
  for (const std::string& entry : options.metadata) {
    const std::size_t separator = entry.find('=');
    if (separator == 0 || separator == std::string::npos) {
      return make_error(ErrorCode::InvalidArgument, "--metadata is \"{}\"; expected KEY=VALUE", entry);
    }
    if (!request.metadata.emplace(entry.substr(0, separator), entry.substr(separator + 1)).second) {
      return make_error(ErrorCode::InvalidArgument, "--metadata has the key \"{}\" twice", entry.substr(0, separator));
    }
  }
  return request;
}

class CountingReader final : public ContentReader {
 public:
  CountingReader(ContentReader& source, std::function<void(std::size_t)> on_read)
      : source_(source), on_read_(std::move(on_read)) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    const Result<std::size_t> count = source_.read_bytes(buffer);
    on_read_(count.value_or(0));
    return count;
  }

 private:
  ContentReader& source_;
  std::function<void(std::size_t)> on_read_;
};

class SendCommand {
 public:
  SendCommand(const ClientOptions& client_options, const SendOptions& options, CommandOutput& output)
      : client_options_(client_options), options_(options), output_(output) {}

  Result<> run() {
    ASSIGN_OR_RETURN(common_request_, make_common_request(client_options_.tenant, options_));
    SendInputs inputs = expand_send_paths(options_.paths);
    if ((options_.file_id || options_.name) && inputs.files.size() + inputs.errors.size() > 1) {
      return make_error(ErrorCode::InvalidArgument, "--file-id and --name apply to one file, but several are selected");
    }
    for (const Error& error : inputs.errors) output_.print_error(error);
    if (inputs.files.empty()) {
      if (inputs.errors.empty()) fmt::print(stderr, "crossflow: no files to send\n");
      return {};
    }

    ApiClient client(client_options_.socket_path, ApiClient::kDefaultTimeout, deadline_);
    Result<EventPage> start = client.poll_events("latest", 0s);
    while (!start && options_.retries && wait_before_retry(start.error())) start = client.poll_events("latest", 0s);
    RETURN_IF_ERROR(start);
    submit_files(inputs.files);
    return wait_for_transfers(client, start->cursor, accepted_, deadline_, output_.get_progress(),
                              std::bind_front(&SendCommand::print_result, this));
  }

 private:
  void submit_files(const std::vector<SendInput>& files) {
    for (const SendInput& file : files) total_bytes_ += file.size;
    std::atomic<std::size_t> next_index = 0;
    std::vector<std::jthread> threads(std::min(options_.job_count, files.size()));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        ApiClient client(client_options_.socket_path, ApiClient::kDefaultTimeout, deadline_);
        for (std::size_t index = next_index++; index < files.size(); index = next_index++) {
          if (const Result<> result = submit_file(client, files[index]); !result) {
            const std::scoped_lock lock(mutex_);
            output_.print_error(result.error());
          }
        }
      });
    }
  }

  Result<> submit_file(ApiClient& client, const SendInput& file) {
    ASSIGN_OR_RETURN(FileReader reader,
                     file.path == kStandardInputPath ? FileReader::open_standard_input() : FileReader::open(file.path));
    SubmitRequest request = common_request_;
    request.file_id = options_.file_id.value_or(generate_file_id());
    request.name = options_.name.value_or(file.name);
    if (reader.get_version()) request.size = reader.get_version()->size;
    if (options_.removes_files && !request.size) {
      return make_error(ErrorCode::InvalidArgument, "--move needs a regular file, and {} is not one", file.path);
    }
    if (options_.removes_files && reader.detect_writer().value_or(false)) {
      return make_error(ErrorCode::Conflict, "{} is open for writing, and --move would lose the later writes",
                        file.path);
    }

    CountingReader contents(reader, std::bind_front(&SendCommand::add_progress, this));
    Result<SubmitResponse> response = client.submit_file(request, contents);
    while (!response && (options_.retries || options_.waits) && reader.rewind_contents() &&
           wait_before_retry(response.error())) {
      response = client.submit_file(request, contents);
    }
    if (!response) return make_error(response.error().code, "cannot send {}: {}", file.path, response.error().message);
    handle_accepted(*response);
    return options_.removes_files && check_deliverable(response->status) ? reader.remove_file() : Result<>();
  }

  /// Returns false if a retry is pointless or too late.
  bool wait_before_retry(const Error& error) {
    if (!is_retryable(error.code) || (deadline_ && TimePoint::clock::now() + kRetryDelay > *deadline_)) return false;
    std::call_once(retry_notice_, [&] {
      const std::scoped_lock lock(mutex_);
      output_.get_progress().clear_line();
      fmt::print(stderr, "crossflow: retrying: {}\n", error.message);
    });
    std::this_thread::sleep_for(kRetryDelay);
    return true;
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
  }

  const ClientOptions& client_options_;
  const SendOptions& options_;
  SubmitRequest common_request_;
  const OptionalTime deadline_ = get_deadline(options_.timeout_seconds);
  std::uint64_t total_bytes_ = 0;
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
