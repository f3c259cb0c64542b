// A library for LD_PRELOAD that delays a node's file writes, syncs and datagram reads as a LimitTable demands. It works
// with the executable of any release, and keeps the delays out of the product's code (journal/slow-machines.md).
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <span>
#include <string>
#include <thread>

#include "testbed/slow_io/limit_table.hpp"

namespace crossflow {
namespace {

using std::chrono::nanoseconds;
using std::chrono::steady_clock;

/// Concurrent calls take turns of this length, so that they share a rate equally.
constexpr double kTurnSeconds = 1e-3;
/// A call may start this far in the past, which compensates for late wake-ups.
constexpr std::int64_t kMaxCreditNanoseconds = 2'000'000;

struct Limits {
  LimitTable& table;
  SharedLimit& node;
};

Limits map_limits() {
  const int descriptor = ::open(std::getenv(kLimitTableVariable), O_RDWR | O_CLOEXEC);
  void* const memory =
      ::mmap(nullptr, ::lseek(descriptor, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) {
    std::perror(kLimitTableVariable);
    std::abort();
  }
  ::close(descriptor);
  LimitTable& table = *static_cast<LimitTable*>(memory);
  return {table, table.get_node_limit(std::stoul(std::getenv(kLimitNodeIndexVariable)))};
}

const Limits kLimits = map_limits();

SharedLimit* find_store_limit(int descriptor) {
  std::string path(PATH_MAX, '\0');
  path.resize(
      std::max(0L, ::readlink(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), path.data(), path.size())));
  path += '/';
  for (LimitTable::Store& store : std::span(kLimits.table.stores, kLimits.table.store_count)) {
    if (path.starts_with(store.directory)) return &store.limit;
  }
  return nullptr;
}

void wait_for_bytes(SharedRate& rate, double byte_count) {
  for (double bytes_per_second = 0; byte_count > 0 && std::isfinite(bytes_per_second = rate.bytes_per_second);) {
    const double turn_bytes = std::min(byte_count, bytes_per_second * kTurnSeconds);
    const std::int64_t earliest_ns =
        nanoseconds(steady_clock::now().time_since_epoch()).count() - kMaxCreditNanoseconds;
    std::int64_t start_ns = rate.busy_until_ns;
    std::int64_t end_ns = 0;
    do {
      end_ns = std::max(start_ns, earliest_ns) + std::llround(turn_bytes / bytes_per_second * 1e9);
    } while (!rate.busy_until_ns.compare_exchange_weak(start_ns, end_ns));
    std::this_thread::sleep_until(steady_clock::time_point(nanoseconds(end_ns)));
    byte_count -= turn_bytes;
  }
}

ssize_t delay_write(int descriptor, ssize_t byte_count) {
  if (byte_count <= 0) return byte_count;
  wait_for_bytes(kLimits.node.write_rate, byte_count);
  if (SharedLimit* const store = find_store_limit(descriptor)) wait_for_bytes(store->write_rate, byte_count);
  return byte_count;
}

/// Returns `descriptor`.
int delay_sync(int descriptor) {
  const SharedLimit* const store = find_store_limit(descriptor);
  std::this_thread::sleep_for(
      nanoseconds(kLimits.node.sync_latency_ns + (store != nullptr ? store->sync_latency_ns.load() : 0)));
  return descriptor;
}

template <auto Function>
auto call_original(const char* name, auto... arguments) {
  static const auto kOriginal = reinterpret_cast<decltype(Function)>(::dlsym(RTLD_NEXT, name));
  return kOriginal(arguments...);
}

}  // namespace
}  // namespace crossflow

using crossflow::call_original;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return crossflow::delay_write(descriptor, call_original<pwrite>("pwrite", descriptor, data, size, offset));
}

ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  return crossflow::delay_write(descriptor, call_original<pwritev>("pwritev", descriptor, parts, count, offset));
}

// The product follows each syncfs() with an fsync(), which takes the delay.
int fsync(int descriptor) { return call_original<fsync>("fsync", crossflow::delay_sync(descriptor)); }
int fdatasync(int descriptor) { return call_original<fdatasync>("fdatasync", crossflow::delay_sync(descriptor)); }

int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags, timespec* timeout) {
  // A delay for many messages at once would stop the node for seconds, and end its sessions.
  if (std::isfinite(crossflow::kLimits.node.receive_rate.bytes_per_second.load())) count = std::min(count, 1U);
  const int received_count = call_original<recvmmsg>("recvmmsg", descriptor, messages, count, flags, timeout);
  for (int index = 0; index < received_count; ++index)
    crossflow::wait_for_bytes(crossflow::kLimits.node.receive_rate, messages[index].msg_len);
  return received_count;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
