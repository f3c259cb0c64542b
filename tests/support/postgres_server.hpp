// A real PostgreSQL on loopback, from Debian's package.
#pragma once

#include <libpq-fe.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/support/free_port.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

class PostgresServer {
 public:
  /// Starts an empty primary, or a standby of `primary`.
  explicit PostgresServer(const PostgresServer* primary = nullptr) {
    if (::geteuid() == 0) run_command("chown postgres " + directory_.get_path());
    run_program(primary == nullptr
                    ? "initdb --auth=trust --username=crossflow --encoding=UTF8 --no-locale --no-sync --wal-segsize=1"
                    : "pg_basebackup --write-recovery-conf --checkpoint=fast --no-sync --dbname=" + primary->get_uri());
    start_process();
  }
  ~PostgresServer() { kill_process(); }

  [[nodiscard]] std::string get_address() const { return fmt::format("127.0.0.1:{}", port_); }
  [[nodiscard]] std::string get_uri() const { return "postgresql://crossflow@" + get_address() + "/postgres"; }

  /// `options` are further arguments of postgres. Returns when the server accepts connections.
  void start_process(std::string_view options = "") {
    const std::string command =
        format_command(fmt::format("postgres -h 127.0.0.1 -p {} -k '' -c shared_buffers=16MB {}", port_, options));
    process_id_ = ::fork();
    CROSSFLOW_CHECK(process_id_ >= 0);
    if (process_id_ == 0) {
      ::execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      ::_exit(EXIT_FAILURE);
    }
    while (PQping(get_uri().c_str()) != PQPING_OK) {
      CROSSFLOW_CHECK(::waitpid(process_id_, nullptr, WNOHANG) == 0);
      std::this_thread::sleep_for(20ms);
    }
  }

  /// An immediate shutdown, which is a crash for the database.
  void kill_process() {
    if (process_id_ == 0) return;
    send_signal(SIGCONT);
    ::kill(process_id_, SIGQUIT);
    ::waitpid(std::exchange(process_id_, 0), nullptr, 0);
  }

  /// Signals the server and its children. After SIGSTOP, connections stay open and get no reply.
  void send_signal(int signal_number) const {
    ::kill(process_id_, signal_number);
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process_id_));
    for (pid_t child_id = 0; children >> child_id;) ::kill(child_id, signal_number);
  }

  void promote_standby() const { run_program("pg_ctl promote --wait"); }

 private:
  static void run_command(const std::string& command) { CROSSFLOW_CHECK(std::system(command.c_str()) == 0); }
  void run_program(std::string_view arguments) const { run_command(format_command(arguments)); }

  /// PostgreSQL refuses to run as root.
  [[nodiscard]] std::string format_command(std::string_view arguments) const {
    return fmt::format("cd {} && exec setpriv {} --pdeathsig=QUIT $(pg_config --bindir)/{} -D data >>log 2>&1",
                       directory_.get_path(),
                       ::geteuid() == 0 ? "--reuid=postgres --regid=postgres --clear-groups" : "", arguments);
  }

  TemporaryDirectory directory_;
  const std::uint16_t port_ = find_free_port();
  pid_t process_id_ = 0;
};

}  // namespace crossflow
