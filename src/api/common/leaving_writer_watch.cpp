#include "api/common/leaving_writer_watch.hpp"

#include <map>
#include <mutex>

#include "api/common/file_reader.hpp"
#include "api/common/inotify_events.hpp"

namespace crossflow {
namespace {

struct SharedInstance {
  /// The kernel gives all watches of one inode the same watch descriptor.
  struct WatchedInode {
    std::size_t reference_count = 0;
    std::uint64_t close_count = 0;
  };

  /// A dropped event counts for every inode.
  void read_events() {
    const std::optional<std::vector<InotifyEvent>> events = read_inotify_events(descriptor.get());
    bool is_complete = events.has_value();
    for (const InotifyEvent& event : events.value_or(std::vector<InotifyEvent>())) {
      if ((event.mask & IN_Q_OVERFLOW) != 0) is_complete = false;
      if (const auto inode = inodes.find(event.watch); inode != inodes.end()) ++inode->second.close_count;
    }
    if (is_complete) return;
    for (auto& [watch, inode] : inodes) ++inode.close_count;
  }

  std::mutex mutex;
  FileDescriptor descriptor;
  std::map<int, WatchedInode> inodes;  // By watch descriptor.
};

SharedInstance& get_shared_instance() {
  static SharedInstance instance;
  return instance;
}

}  // namespace

LeavingWriterWatch::LeavingWriterWatch(int descriptor) {
  SharedInstance& instance = get_shared_instance();
  const std::scoped_lock lock(instance.mutex);
  if (!instance.descriptor) instance.descriptor = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!instance.descriptor) return;
  instance.read_events();
  // Without IN_MASK_ADD, the kernel briefly clears the mask of an existing watch.
  watch_ = inotify_add_watch(instance.descriptor.get(), get_descriptor_path(descriptor).c_str(),
                             IN_CLOSE_WRITE | IN_MASK_ADD);
  if (!is_active()) return;
  SharedInstance::WatchedInode& inode = instance.inodes[watch_];
  ++inode.reference_count;
  initial_close_count_ = inode.close_count;
}

LeavingWriterWatch::~LeavingWriterWatch() {
  if (!is_active()) return;
  SharedInstance& instance = get_shared_instance();
  const std::scoped_lock lock(instance.mutex);
  if (--instance.inodes[watch_].reference_count > 0) return;
  instance.inodes.erase(watch_);
  inotify_rm_watch(instance.descriptor.get(), watch_);
}

WriterState LeavingWriterWatch::get_writer_state() const {
  if (!is_active()) return WriterState::Unknown;
  SharedInstance& instance = get_shared_instance();
  const std::scoped_lock lock(instance.mutex);
  instance.read_events();
  return instance.inodes[watch_].close_count == initial_close_count_ ? WriterState::Absent : WriterState::Present;
}

}  // namespace crossflow
