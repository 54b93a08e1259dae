// Why the store did not do what it was asked.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace lazuli::store {

inline constexpr std::string_view kLossMessage =
    "results may be lost: the store was restored, or two replicas lost their data at once. Users are "
    "refused. "
    "Check `lazuli user list`, and repeat recent revocations and deletions. Then admit the users again with "
    "`lazuli cluster accept-loss`";

inline constexpr std::string_view kUncertainMessage =
    "the store cannot be sure until a restarted replica has heard from both of its peers";

inline constexpr std::string_view kFullMessage = "the replicas' disks are full: delete old jobs";

// A deletion that is refused with this says nothing about those of other jobs.
inline constexpr std::string_view kMustStayMessage =
    "must stay until the jobs that read it have their copies";

// A job whose error has one of these runs again once a repeat has brought back what it lacked.
inline constexpr std::string_view kLostInputMessage = "the store no longer has the job's input";
inline constexpr std::string_view kLostProgramMessage = "the job's program is no longer in the store";

// The cluster's failures of each kind begin so: see failure_kind.
inline constexpr std::string_view kOutOfTimeMessage = "out of time";
inline constexpr std::string_view kOutOfProcessorTimeMessage = "out of processor time";
inline constexpr std::string_view kOutOfMemoryMessage = "out of memory";
inline constexpr std::string_view kOutOfDiskMessage = "out of disk";
inline constexpr std::string_view kLargeResultMessage = "the result is over the limit";
inline constexpr std::string_view kDependencyMessage = "its data is missing: ";

class StoreError : public Error {
 public:
  // The numbers are part of the wire format.
  enum class Kind : uint8_t {
    // The program does not compile, the job failed, was cancelled or is unfinished, there is no such job, or
    // the module is someone else's.
    kRejected = 1,
    // Past a limit, or not allowed. Asking another replica would not help. A refused job never runs.
    kRefused = 2,
    // No majority answered. A job that was being submitted never runs.
    kUnavailable = 3,
    // Contact was lost after a write may have begun.
    kUnknown = 4,
  };

  StoreError(Kind kind, std::string_view message) : Error("{}", message), kind_(kind) {}

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] bool worth_retrying() const { return kind_ == Kind::kUnavailable || kind_ == Kind::kUnknown; }
  [[nodiscard]] bool says(std::string_view message) const {
    return std::string_view(what()).find(message) != std::string_view::npos;
  }
  // The command line's exit code.
  [[nodiscard]] int exit_code() const {
    if (kind_ == Kind::kRejected) return 1;
    return kind_ == Kind::kUnknown ? 75 : 69;
  }

 private:
  Kind kind_;
};

template <typename... Args>
[[noreturn]] void reject(fmt::format_string<Args...> format, Args&&... args) {
  throw StoreError(StoreError::Kind::kRejected, fmt::format(format, std::forward<Args>(args)...));
}

template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw StoreError(StoreError::Kind::kRefused, fmt::format(format, std::forward<Args>(args)...));
}

template <typename... Args>
[[noreturn]] void unavailable(fmt::format_string<Args...> format, Args&&... args) {
  throw StoreError(StoreError::Kind::kUnavailable, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace lazuli::store
