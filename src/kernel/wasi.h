// What a kernel may import from WASI's first preview. It has arguments, an input and two outputs. Its clocks
// stand at 0, its random bytes are always the same, and it has no environment and no files.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "kernel/abi.h"

namespace lazuli::kernel {

inline constexpr std::string_view kWasiModule = "wasi_snapshot_preview1";
inline constexpr size_t kMostOutputBytes = size_t{256} << 20;
inline constexpr size_t kKeptLogBytes = 2048;

enum class Service : uint8_t {
  kFails,
  kSucceeds,
  kArguments,
  kArgumentSizes,
  kEnvironmentSizes,
  kResolution,
  kTime,
  kRandom,
  kClose,
  kStatus,
  kSeek,
  kRead,
  kWrite,
  kExit,
};

inline constexpr uint16_t kBadDescriptor = 8;
inline constexpr uint16_t kNotSupported = 58;

struct Import {
  std::string_view name;
  std::string_view parameters;  // i has 32 bits, and I has 64. All but kExit give an error number.
  Service service = Service::kFails;
  uint16_t error = kBadDescriptor;  // For kFails.
};

// The C library mentions files whether or not a program opens any, so those calls are offered, and fail.
inline constexpr auto kImports = std::to_array<Import>({
    {"args_get", "ii", Service::kArguments},
    {"args_sizes_get", "ii", Service::kArgumentSizes},
    {"clock_res_get", "ii", Service::kResolution},
    {"clock_time_get", "iIi", Service::kTime},
    {"environ_get", "ii", Service::kSucceeds},
    {"environ_sizes_get", "ii", Service::kEnvironmentSizes},
    {"fd_advise", "iIIi"},
    {"fd_allocate", "iII"},
    {"fd_close", "i", Service::kClose},
    {"fd_datasync", "i"},
    {"fd_fdstat_get", "ii", Service::kStatus},
    {"fd_fdstat_set_flags", "ii"},
    {"fd_fdstat_set_rights", "iII"},
    {"fd_filestat_get", "ii"},
    {"fd_filestat_set_size", "iI"},
    {"fd_filestat_set_times", "iIIi"},
    {"fd_pread", "iiiIi", Service::kSeek},
    {"fd_prestat_dir_name", "iii"},
    {"fd_prestat_get", "ii"},
    {"fd_pwrite", "iiiIi", Service::kSeek},
    {"fd_read", "iiii", Service::kRead},
    {"fd_readdir", "iiiIi"},
    {"fd_renumber", "ii"},
    {"fd_seek", "iIii", Service::kSeek},
    {"fd_sync", "i"},
    {"fd_tell", "ii", Service::kSeek},
    {"fd_write", "iiii", Service::kWrite},
    {"path_create_directory", "iii"},
    {"path_filestat_get", "iiiii"},
    {"path_filestat_set_times", "iiiiIIi"},
    {"path_link", "iiiiiii"},
    {"path_open", "iiiiiIIii"},
    {"path_readlink", "iiiiii"},
    {"path_remove_directory", "iii"},
    {"path_rename", "iiiiii"},
    {"path_symlink", "iiiii"},
    {"path_unlink_file", "iii"},
    {"poll_oneoff", "iiii", Service::kFails, kNotSupported},
    {"proc_exit", "i", Service::kExit},
    {"random_get", "ii", Service::kRandom},
    {"sched_yield", "", Service::kSucceeds},
});

// Thrown to end a call with an error. The text follows the kernel's name.
struct Stopped {
  std::string reason;
};

[[noreturn]] void stop_for(Trap trap);

// One call's view of the world.
class Wasi {
 public:
  // All that a call is given, which may lie elsewhere at each step.
  struct Given {
    std::string_view arguments;  // The first is the kernel's name. A zero ends each.
    std::string_view input;
  };

  // Serves any import but kExit, and puts its error number in the first word. Returns false if it has done a
  // part, and must be called again with the words as it has left them. Throws Stopped.
  bool serve(const Import& import, const Given& given, Context& context, std::span<char> memory);

  [[nodiscard]] const std::string& output() const { return output_; }
  // The end of standard error.
  [[nodiscard]] std::string log() const;

 private:
  class Memory;

  [[nodiscard]] bool is_open(uint64_t descriptor) const {
    return descriptor < is_closed_.size() && !is_closed_[descriptor];
  }
  bool make_random(Context& context, const Memory& memory);
  bool transfer(Context& context, const Memory& memory, std::string_view input);
  // Returns how many it has read or written.
  size_t pass(uint64_t descriptor, std::span<char> bytes, std::string_view input);

  std::array<bool, 3> is_closed_{};
  size_t read_bytes_ = 0;
  std::string output_;
  std::string log_;
  uint64_t random_state_ = 0;
  // Of the read or write that is under way: in all, and of its first unfinished buffer.
  uint64_t passed_bytes_ = 0;
  uint64_t buffer_bytes_ = 0;
};

}  // namespace lazuli::kernel
