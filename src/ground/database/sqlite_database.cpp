// The Database of one machine: an SQLite file that several processes share, or one on a simulated disk.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/core/posix.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/file_system/path_attributes.hpp"
#include "base/sqlite/sqlite_vfs.hpp"
#include "daemon/process/boot_time.hpp"
#include "ground/database/drivers.hpp"
#include "ground/database/sqlite_connection.hpp"

namespace crossflow {
namespace {

class SqliteDatabase : public Database {
 public:
  explicit SqliteDatabase(std::string path) : path_(std::move(path)) {}

  TransactionResult run_write(const Statements& statements) final { return run_transaction(statements, true, ""); }

  Result<StatementResults> run_read(const Statements& statements) final {
    ASSIGN_OR_RETURN(StatementResults results, run_transaction(statements, false, ""));
    return results;
  }

  Result<> run_schema_script(std::string_view script) final {
    // Only a primary key of the type INTEGER is the row ID.
    std::string text = replace_all(replace_all(std::string(script), "BIGINT", "INTEGER"), "BYTEA", "BLOB");
    RETURN_IF_ERROR(run_transaction({}, true, replace_all(std::move(text), "/* WITHOUT ROWID */", "WITHOUT ROWID")));
    return {};
  }

  Result<bool> has_table(std::string_view table) final {
    ASSIGN_OR_RETURN(const auto rows, read_rows({"SELECT 1 FROM sqlite_master WHERE name = $1", {table}}));
    return !rows.empty();
  }

  [[nodiscard]] std::string get_name() const final { return path_; }

 protected:
  virtual TransactionResult run_transaction(const Statements& statements, bool is_write, const std::string& script) = 0;

  const std::string path_;
};

/// Every process that may write holds a shared lock on PATH-incarnation. The first one writes a new random value into
/// it, because the database may have been restored while no process had it open, and then its boot ID.
class IncarnationLock {
 public:
  /// SQLite shares the index of its log through memory, so a second machine would read stale pages or corrupt the file.
  static Result<> check_machine(const std::string& database_path) {
    const FileDescriptor file(::open((database_path + kSuffix).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    struct flock range{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (!file || ::fcntl(file.get(), F_OFD_GETLK, &range) != 0 || range.l_type != F_RDLCK) return {};
    const std::string boot_id = read_current_boot_time().boot_id;
    std::string holder_boot_id(boot_id.size(), '\0');
    const ssize_t size = ::pread(file.get(), holder_boot_id.data(), boot_id.size(), sizeof(std::uint64_t));
    if (size <= 0 || holder_boot_id == boot_id) return {};
    return make_error(ErrorCode::Io, "catalog {} is open on another machine; several machines need PostgreSQL",
                      database_path);
  }

  static Result<IncarnationLock> acquire(const std::string& database_path, const struct stat& database_status) {
    const std::string path = database_path + kSuffix;
    IncarnationLock lock;
    lock.file_ =
        FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, database_status.st_mode & 0777));
    const int descriptor = lock.file_.get();
    if (!lock.file_) return make_errno_error(ErrorCode::Io, "cannot open {}", path);
    // As SQLite does for its own files, so that a command of root does not lock the node out.
    if (::geteuid() == 0) std::ignore = ::fchown(descriptor, database_status.st_uid, database_status.st_gid);
    // Unlike flock(), this converts an exclusive lock to a shared one atomically.
    const auto set_lock = [&](int command, short type) {
      struct flock range{.l_type = type, .l_whence = SEEK_SET};
      return ::fcntl(descriptor, command, &range) == 0;
    };
    std::uint64_t value = draw_secure_seed();
    const bool is_first = set_lock(F_OFD_SETLK, F_WRLCK);
    const std::string text =
        std::string(reinterpret_cast<const char*>(&value), sizeof(value)) + read_current_boot_time().boot_id;
    if ((is_first && (::pwrite(descriptor, text.data(), text.size(), 0) != std::ssize(text) ||
                      ::ftruncate(descriptor, std::ssize(text)) != 0)) ||
        !set_lock(F_OFD_SETLKW, F_RDLCK) || ::pread(descriptor, &value, sizeof(value), 0) != sizeof(value)) {
      return make_errno_error(ErrorCode::Io, "cannot update {}", path);
    }
    // A copy has another inode, also while other processes still have the original open.
    ASSIGN_OR_RETURN(const std::string inode, read_inode_identity(database_path));
    lock.incarnation_ = fmt::format("{:016x}#{}", value, inode);
    return lock;
  }

  [[nodiscard]] const std::string& get_incarnation() const { return incarnation_; }

 private:
  static constexpr const char* kSuffix = "-incarnation";

  FileDescriptor file_;
  std::string incarnation_;
};

/// One connection writes, so the threads of a process queue on a mutex instead of polling the file lock.
class SharedSqliteDatabase final : public SqliteDatabase {
 public:
  SharedSqliteDatabase(std::string path, bool is_writable)
      : SqliteDatabase(std::move(path)), is_writable_(is_writable) {}

 private:
  /// The connections to one file. They are dropped together when that file is removed or replaced.
  struct OpenFile {
    ino_t inode_number = 0;
    IncarnationLock lock;
    std::mutex writer_mutex;
    ConnectionPool<SqliteConnection> writer;
    ConnectionPool<SqliteConnection> readers;
  };

  Result<std::shared_ptr<OpenFile>> get_open_file() {
    const std::lock_guard lock(mutex_);
    struct stat status{};
    const bool exists = ::stat(path_.c_str(), &status) == 0;
    if (exists && file_ && file_->inode_number == status.st_ino) return file_;
    if (!exists) {
      return make_errno_error(errno == ENOENT ? ErrorCode::NotFound : ErrorCode::Io, "cannot open catalog {}", path_);
    }
    file_.reset();
    if (::faccessat(AT_FDCWD, path_.c_str(), is_writable_ ? R_OK | W_OK : R_OK, AT_EACCESS) != 0) {
      return make_errno_error(ErrorCode::Io, "cannot open catalog {}", path_);
    }
    auto file = std::make_shared<OpenFile>();
    file->inode_number = status.st_ino;
    if (is_writable_) {
      ASSIGN_OR_RETURN(file->lock, IncarnationLock::acquire(path_, status));
    }
    RETURN_IF_ERROR(IncarnationLock::check_machine(path_));
    return file_ = file;
  }

  TransactionResult run_transaction(const Statements& statements, bool is_write, const std::string& script) override {
    if (is_write && !is_writable_)
      return make_rollback_error({ErrorCode::InvalidArgument, path_ + " is open for reading"});
    const auto open_file = get_open_file();
    if (!open_file) return make_rollback_error(open_file.error());
    OpenFile& file = **open_file;
    const auto writer_lock = is_write ? std::unique_lock(file.writer_mutex) : std::unique_lock<std::mutex>();
    ConnectionPool<SqliteConnection>& pool = is_write ? file.writer : file.readers;
    std::unique_ptr<SqliteConnection> connection = pool.take_connection();
    if (!connection) {
      auto new_connection = SqliteConnection::open(path_, is_write, file.lock.get_incarnation());
      if (!new_connection) return make_rollback_error(new_connection.error());
      connection = std::move(*new_connection);
    }
    TransactionResult results = connection->run_transaction(statements, is_write, script);
    pool.return_connection(std::move(connection));
    if (const auto current_file = get_open_file(); !current_file || *current_file != *open_file) {
      const Error error{ErrorCode::Unavailable, fmt::format("catalog {} was removed or replaced", path_)};
      return tl::make_unexpected(TransactionError{error, is_write});
    }
    return results;
  }

  const bool is_writable_;
  std::mutex mutex_;
  std::shared_ptr<OpenFile> file_;
};

class SimulatedDatabase final : public SqliteDatabase {
 public:
  SimulatedDatabase(FileSystem& file_system, std::string path, std::string incarnation)
      : SqliteDatabase(std::move(path)), vfs_(file_system), incarnation_(std::move(incarnation)) {}

 private:
  TransactionResult run_transaction(const Statements& statements, bool is_write, const std::string& script) override {
    const std::lock_guard lock(mutex_);
    if (!connection_) {
      auto connection = SqliteConnection::open(path_, /*is_writer=*/true, incarnation_, &vfs_);
      if (!connection) return make_rollback_error(connection.error());
      connection_ = std::move(*connection);
    }
    return connection_->run_transaction(statements, is_write, script);
  }

  SqliteVfs vfs_;
  const std::string incarnation_;
  std::mutex mutex_;
  std::unique_ptr<SqliteConnection> connection_;
};

}  // namespace

Result<std::unique_ptr<Database>> open_sqlite_database(const std::string& path, DatabaseAccess access) {
  // The catalog holds the names of all tenants' files. Closing a descriptor would release SQLite's locks, hence
  // mknod().
  if (access == DatabaseAccess::Create) {
    if (::mknod(path.c_str(), S_IFREG | 0660, 0) != 0 && errno != EEXIST) {
      return make_errno_error(ErrorCode::Io, "cannot create catalog {}", path);
    }
    RETURN_IF_ERROR(get_posix_file_system().sync_directory(get_parent_path(path)));
  }
  return std::make_unique<SharedSqliteDatabase>(path, access != DatabaseAccess::Read);
}

std::unique_ptr<Database> open_simulated_database(FileSystem& file_system, std::string path, std::string incarnation) {
  return std::make_unique<SimulatedDatabase>(file_system, std::move(path), std::move(incarnation));
}

}  // namespace crossflow
