// Lets a node tell the store that a job whose root it was has ended it. Nothing else counts against a job:
// from outside, a crash looks like a kill or a loss of power. It tells in its next life, from a file. It may
// have no next life, so after a fatal signal it also tries to tell at once.
//
//   - A fatal signal blames the job that its thread was working for.
//   - Any other sudden end blames the node's largest job, if the kernel has meanwhile killed for want of
//   memory.
//
// The file is not synced, since it need not outlive the machine. Errors only lose the evidence. There is one
// record in a process. Blame and watch_this_thread() are for any thread, and the rest is the loop's.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <thread>

#include "base/descriptor.h"
#include "base/hash.h"
#include "base/time.h"
#include "store/job.pb.h"

namespace lazuli::node {

class CrashRecord {
 public:
  // While it lives, its thread works for the job, if there is one.
  class Blame {
   public:
    explicit Blame(const std::optional<Hash>& job);
    Blame(const Blame&) = delete;
    Blame& operator=(const Blame&) = delete;
    ~Blame();

   private:
    const Hash* outer_;
  };

  // `root` stands for "/" in tests.
  CrashRecord(const std::filesystem::path& file, uint64_t incarnation, std::filesystem::path root = "/");
  CrashRecord(const CrashRecord&) = delete;
  CrashRecord& operator=(const CrashRecord&) = delete;
  ~CrashRecord();

  // Lets fatal signals be handled on the calling thread, whatever stack it is on.
  static void watch_this_thread();

  // Has `tell` called, on a thread of its own, when a fatal signal blames a job. The process waits for it
  // only briefly, since it may need a lock that the crashed thread holds. Call this at most once.
  void set_last_words(std::function<void(const store::Crash&)> tell);

  // Its job is empty if none was to blame.
  [[nodiscard]] const store::Crash& previous() const { return previous_; }
  // Call it often.
  void set_largest_job(const std::optional<Hash>& job, Time now);

 private:
  [[nodiscard]] uint64_t boot() const;
  [[nodiscard]] uint64_t kills_for_memory() const;

  std::filesystem::path root_;
  Descriptor file_;
  store::Crash previous_;
  std::optional<Hash> largest_;
  Time written_at_;
  std::thread messenger_;
};

}  // namespace lazuli::node
