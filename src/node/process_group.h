// A worker and its children, as the kernel sees them. A process counts until it has been waited for. One
// thread.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <ctime>
#include <map>
#include <vector>

#include "base/time.h"

namespace lazuli::node {

// As by a debugger. No job can bring that about.
bool is_stopped(pid_t process);
// The same, or by swapping.
bool is_held_up(pid_t process);

class ProcessGroup {
 public:
  explicit ProcessGroup(pid_t leader);

  // It goes through all of the machine's processes.
  void find_children();
  void forget_ended_children();
  // Continues a child that is stopped while its leader is not, and kills one that stays so. Its work is then
  // done again. Call it several times a second.
  void rouse_children();

  [[nodiscard]] size_t children() const { return children_.size(); }
  [[nodiscard]] size_t threads() const;
  [[nodiscard]] bool is_thread_of_leader(pid_t thread) const;
  // With that of all the children that it has had, as far as the two calls above have seen them.
  [[nodiscard]] Duration processor_time() const;
  // These two include page tables.
  [[nodiscard]] size_t childrens_resident_bytes() const;
  // A page that several processes share is divided between them. The kernel visits every page for this.
  [[nodiscard]] size_t childrens_proportional_bytes() const;

 private:
  struct Member {
    explicit Member(pid_t process) : pid(process) { has_clock = clock_getcpuclockid(pid, &clock) == 0; }
    [[nodiscard]] Duration processor_time() const;

    pid_t pid;
    clockid_t clock{};
    bool has_clock;
  };

  struct Stop {
    Duration processor_time{};
    int looks = 0;
  };

  [[nodiscard]] size_t sum_over_children(size_t (*measure)(pid_t)) const;

  Member leader_;
  std::vector<Member> children_;
  std::map<pid_t, Stop> stops_;
  Duration of_ended_children_{};
  mutable Duration most_time_{};
};

}  // namespace lazuli::node
