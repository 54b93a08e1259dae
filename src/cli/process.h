// Starts copies of this program, and follows processes that outlive the one that started them.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace lazuli::cli {

struct Launch {
  std::vector<std::string> arguments;
  // Standard output and error are appended here. Empty inherits them.
  std::filesystem::path log;
  // Sent to the child when the calling thread ends, however it ends. With 0 the child lives on.
  int signal_when_orphaned = 0;
  // Linux divides a busy core between sessions first, and then between their processes. So a machine's nodes
  // share one session, and a replica, its compiler or a user's shell gets a core almost to itself.
  bool has_own_session = false;
};

// A terminal's signals do not reach the child. Throws Error.
pid_t launch(const Launch& request);

// Returns in a forked copy that leads a new session. The original waits for it, and exits with its code. For
// a process with one thread. Throws Error.
void continue_in_new_session();

// From now on, if a mapped file is cut short or cannot be read, the process runs its command line afresh a
// second later, in place of dying of SIGBUS, unless it has been asked to stop. Call it once.
void start_again_if_a_mapping_fails();

// Names one process, even after its pid has been used again or the machine has restarted.
struct ProcessId {
  enum class State : uint8_t { kAlive, kDying, kGone };

  static ProcessId of(pid_t pid);
  // A live one with all those words on its command line, or else one that is gone.
  static ProcessId find(const std::vector<std::string>& words);
  // A missing or damaged file gives a process that is gone.
  static ProcessId load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  // A dying process has been killed, but may still hold its files and ports.
  [[nodiscard]] State state() const;
  void signal(int number) const;
  [[nodiscard]] std::vector<std::string> arguments() const;  // None unless it is alive.

  bool operator==(const ProcessId&) const = default;

  pid_t pid = 0;
  std::string birth;
};

}  // namespace lazuli::cli
