// Senders and receivers that are joined directly, in virtual time, over simulated disks and a simulated catalog.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>

#include "base/crypto/stream_keys.hpp"
#include "node/ground/store_supervisor.hpp"
#include "testbed/scenario/generated_content.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "testbed/simulator/omitted_content.hpp"
#include "testbed/simulator/omitted_payload.hpp"
#include "testbed/simulator/virtual_executor.hpp"
#include "testbed/virtual_fleet/virtual_time_driver.hpp"
#include "tests/support/disconnected_transport.hpp"
#include "transfer/ground/receiver.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

inline void PrintTo(TransferState state, std::ostream* output) { *output << to_string(state); }

class TestContentReader final : public ContentReader {
 public:
  TestContentReader(std::uint64_t seed, std::uint64_t size) : seed_(seed), size_(size) {}
  Result<std::size_t> read_bytes(MutableByteView buffer) override;
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

 private:
  std::uint64_t seed_;
  std::uint64_t size_;
  std::uint64_t offset_ = 0;
};

/// Simulates blocked calls: it withholds the completion of each job during which block_running_job() is called.
class BlockingExecutor final : public Executor {
 public:
  explicit BlockingExecutor(Executor& executor) : executor_(executor) {}
  void submit_job(std::unique_ptr<Job> job) override;
  void block_running_job(Duration duration) { block_duration_ = duration; }
  void delay_running_job(Duration duration) { block_duration_ += duration; }
  /// Completes the jobs that are blocked until `end_time` or earlier.
  void complete_jobs(TimePoint end_time, TimePoint now);

 private:
  Executor& executor_;
  Duration block_duration_{};
  std::multimap<TimePoint, std::shared_ptr<Job>> blocked_jobs_;
};

struct TestFile {
  std::string file_id = "file";
  std::uint64_t size = 1'000'000;
  std::uint64_t seed = 1;
  Priority priority = Priority::Normal;
  std::string tenant = "alpha";
  std::string name = "image.raw";
  std::size_t source_index = 0;
  RemovalTerms removal;

  [[nodiscard]] TransferKey get_key() const { return {tenant, file_id}; }
};

struct TransferNetworkSettings {
  std::size_t source_count = 1;
  std::size_t ground_count = 2;
  std::vector<std::string> store_directories{"store"};
  IntakeSettings intake{.min_segment_bytes = 256 << 10};
  SpoolSettings spool{.directory = "spool"};
  SenderSettings sender;  ///< Its symbol format applies to the intake and the receivers too.
  ReceiverSettings receiver;
  std::optional<StreamPrivateKey> ground_key = StreamPrivateKey{{0, 1}};  ///< Each node that starts uses it.
  Duration lease_duration = 72h;
  Duration step_interval = 10ms;
  Duration delay = 30ms;  ///< One way.
  Duration max_job_delay = 10ms;
  std::size_t symbols_per_step = 8;  ///< For each flow: about 1.1 MB/s.
  std::uint64_t seed = 1;
};

class TransferNetwork : public VirtualTimeDriver, private ReceiverObserver {
 public:
  struct Source {
    SimulatedDisk disk;
    std::unique_ptr<Credentials> credentials;
    std::unique_ptr<SimulatedFileSystem> file_system;
    std::unique_ptr<Spool> spool;
    std::unique_ptr<Intake> intake;
    std::unique_ptr<Sender> sender;
    std::unique_ptr<VirtualExecutor> executor;
  };
  struct Ground {
    SimulatedDisk scratch_disk;
    std::unique_ptr<Credentials> credentials;
    std::unique_ptr<SimulatedFileSystem> scratch;
    std::unique_ptr<SimulatedFileSystem> store_file_system;
    std::unique_ptr<StoreCheckpointReplica> checkpoints;
    std::unique_ptr<StoreSupervisor> supervisor;
    CatalogStore* store = nullptr;
    std::unique_ptr<Receiver> receiver;  ///< Null while the node is stopped.
    std::unique_ptr<VirtualExecutor> executor;
    std::unique_ptr<BlockingExecutor> blocking_executor;  ///< Between the receiver and `executor`.
  };

  explicit TransferNetwork(TransferNetworkSettings initial_settings = {});

  /// Cuts the power first.
  void restart_source(std::size_t index = 0);
  /// Lets the source encrypt for settings.ground_key.
  void start_encryption(std::size_t index = 0);
  void stop_ground(std::size_t index);
  void restart_ground(std::size_t index);
  void restart_all_grounds();

  Result<AcceptedFile> try_submit_file(const TestFile& file);
  TestFile submit_file(TestFile file = {});
  /// Runs the network until the callback that `start` receives has been called.
  Result<TransferStatus> apply_change(const std::function<void(Sender::ChangeCallback)>& start);
  Result<TransferStatus> cancel_file(const TestFile& file);

  [[nodiscard]] TimePoint get_time() const override { return now; }
  void run_step() override;
  [[nodiscard]] bool run_until_sent(const TestFile& file, double fraction);
  /// Returns the state at the timeout if it does not become final.
  TransferState run_until_final(const TestFile& file, Duration timeout = 60s);
  /// Succeeds if the file is acknowledged in time, and is released with the right contents at that moment.
  testing::AssertionResult deliver_file(const TestFile& file, Duration timeout = 60s);

  Sender& get_sender() { return *sources.front().sender; }
  TransferStatus get_status(const TestFile& file);
  [[nodiscard]] bool is_visible(const TestFile& file);
  testing::AssertionResult has_released_contents(const TestFile& file);
  void remove_release(const TestFile& file);
  [[nodiscard]] std::uint64_t sum_counter(std::uint64_t ReceiverCounters::* counter) const;
  /// Returns the index of the ground node that has received the most symbols.
  [[nodiscard]] std::size_t find_busiest_ground() const;

  TransferNetworkSettings settings;
  OmittedPayload omitted_payload;
  TimePoint now{1000s};
  Random random;
  SimulatedDisk store_disk;
  SimulatedCatalog catalog;
  std::deque<Source> sources;
  std::deque<Ground> grounds;

  /// The filters may change their argument. They return an extra delay or true, or nullopt or false to drop it.
  std::function<std::optional<Duration>(SymbolBatch&)> batch_filter;
  std::function<bool(GroundRequest&)> request_filter;
  std::function<bool(Bytes&)> reply_filter;
  /// The probability that the station of a batch or request cannot reach ground node 0.
  double disagreement_probability = 0;

  std::uint64_t sent_symbols = 0;
  std::map<std::string, std::uint64_t> decoded_bytes;  ///< By file ID.
  std::map<std::string, std::size_t> release_counts;   ///< By file ID.
  std::vector<std::string> finished_file_ids;          ///< In the order of the state listener's calls.

 private:
  void on_decoded(const DecodedRange& range) override { decoded_bytes[std::string(range.file_id)] += range.length; }
  [[nodiscard]] ByteView get_omitted_prefix(std::uint64_t stream_id) const override {
    return omitted_payload.get_prefix(stream_id);
  }
  void on_released(const ReleasedFile& file, TimePoint) override { ++release_counts[file.key.file_id]; }

  /// Returns the directory in the store that has the release, or else in the last one.
  std::string get_release_directory(const TestFile& file);
  Receiver* select_receiver(GroundAddress address);
  void poll_source(Source& source);
  void poll_ground(Ground& ground);

  DisconnectedTransport transport_;
  FleetErrors fleet_errors_;
  std::multimap<TimePoint, std::function<void()>> arrivals_;
};

/// Returns whether `path` holds the content of a file that is not released yet.
inline bool is_staged_path(std::string_view path) {
  return path.find("/staging/") != std::string::npos || path.find("/publishing/") != std::string::npos;
}

/// Returns the total size of the files under `path`.
std::uint64_t measure_tree_bytes(SimulatedDisk& disk, const std::string& path);

}  // namespace crossflow
