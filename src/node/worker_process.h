// A node's end of the seam to a worker that is a confined process. It trusts nothing that the worker writes,
// and takes it for dead once it breaks a rule of the seam, sticks, or holds too much memory. One thread.
//
// Note [When a worker fails]
// - Crashes, is killed, or breaks a rule of the rings: loses its part on that node, as if the node had died,
//   and its log says so. At the root the job starts again, and ten crashes fail it.
// - Reads nothing for 5 s while it has no work under way, or computes for 50 s, and 50 s more for each GiB,
//   without reading: the same: the node kills it. After the second kind, that node allows twice as long, so
//   long work still ends.
// - Holds four times `--node-memory`, and 256 MiB, and 16 MiB a thread, or its children do: the same. Long
//   before that, a run ends by itself.
// - Fails in any way while the system refuses it address space, as under `prlimit --as`: loses its part on
//   that node, with no blame. A root's job goes to another node, or keeps trying.
// - Fails a check of its own, or gets a malformed message: fails with `internal error on NODE`.
//
// If the process of a long operation dies, the operation begins again, and the log says so. After three
// deaths it runs in the worker. If a child is stopped while its worker runs, the node continues it, and kills
// it if it stays stopped for 1 s more.
//
// The node and its other jobs outlive a worker. The node takes no further part in that run, since the dead
// worker's addresses would name new objects, but it joins the job's next run. Once going without it has cost
// the job some seconds, or more if its heap is large, the root takes a snapshot and a new run goes on from
// that. If snapshots fail, that waits until the loss is more than all the work that is in none. For want of
// memory the kernel kills the largest worker first, and that counts as a crash, unless the node's control
// group shows that the kill was elsewhere, or other programs have lately taken over a quarter of the memory
// that the node could have had. If it kills the node too, the file `crash` in the data folder names its
// largest job, and the node tells the store when it is started again. The replicas keep the same for ten
// minutes, in case the folder is lost. Workers ignore SIGTERM and end with their node, and a node ends if its
// zygote does. A node continues a stopped zygote when it needs it, and ends if that has no effect for 5 s
// while a worker is due.
//
// A node needs nothing on its disk. If there is no room for its folder, it starts without one. Code does not
// count against `--node-memory`.
//
// If the system refuses the node's own process memory, the node lives on a reserve of 32 MiB, and its log
// says so. It starts no workers, and a message of over 1 MiB that does not fit costs its link or its worker.
// With half of the reserve spent it ends workers, and with none left it waits for memory, as if it were
// paused.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "net/watchdog.h"
#include "node/clone_gate.h"
#include "node/crash_record.h"
#include "node/process_group.h"
#include "node/worker_processes.h"
#include "worker/seam.h"
#include "worker/shared_memory.h"

namespace lazuli::node {

class WorkerProcess : public WorkerLink {
 public:
  // Throws Error.
  WorkerProcess(WorkerProcesses& shop, Relay& relay, std::string name, size_t most_bytes, size_t disk_bytes);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() override;

  void order(const wire::Order& order, Time now) override;
  void deliver(net::Message message, Time now) override;
  void give_file(uint32_t data, const Descriptor* copy, Time now) override;
  Time serve(Time& now) override;
  std::optional<wire::Notice> take_notice() override;
  [[nodiscard]] std::optional<Death> death() const override { return death_; }
  worker::Grant& grant() override { return shared_.head().grant; }
  void on_grant_changed() override { ring(); }
  [[nodiscard]] Duration processor_time() const override;
  [[nodiscard]] Footprint footprint() const override { return {resident_bytes_, childrens_bytes_}; }
  void set_suspended(bool is_suspended) override;
  [[nodiscard]] bool has_code() const override { return runs_ > 1; }
  // Makes it another run's, after its last count. Returns false if it is not fit for that.
  bool turn_to(Relay& relay, const std::string& name);
  [[nodiscard]] size_t resident_bytes() const;
  // Of the node's own memory.
  [[nodiscard]] size_t letter_bytes() const { return writer_.backlog_bytes() + reader_.held_bytes(); }
  // Through no fault of its job's.
  void end_for_want_of_memory();

  void on_news(Zygote::News news);
  void on_gate(uint32_t events);
  void read_log();

 private:
  void post(worker::Letter::Kind kind, const net::Peer& peer, net::Channel channel = {},
            std::string bytes = {});
  void exchange();
  void receive(worker::Letter letter);
  void ring();
  void open_gate(Descriptor calls, pid_t worker);
  void close_gate();
  void look(Time now);
  void look_at_children(ProcessGroup& group, Time now);
  void await_birth(Time now);
  void count_in_its_place(Time now);
  void give_own_count(bool is_held_up);
  void vouch_for(wire::Notice::Counted& counted);
  void condemn(std::string cause);
  [[nodiscard]] Death death_by(int signal) const;

  WorkerProcesses& shop_;
  Relay* relay_;
  std::string name_;
  size_t most_bytes_;
  // These four are here until the zygote has them.
  Descriptor memory_;
  Descriptor disk_;
  Descriptor log_end_;
  Descriptor files_end_;
  worker::SharedMemory shared_{memory_};
  worker::LetterWriter writer_{shared_.to_worker()};
  worker::LetterReader reader_{shared_.to_node(), worker::kMaxNoticeBytes};
  std::deque<std::string> notices_;
  Descriptor bell_;
  Descriptor files_;
  Descriptor log_;
  std::string log_line_;
  size_t logged_bytes_ = 0;
  Zygote::Ticket ticket_ = 0;
  pid_t pid_ = 0;
  std::optional<ProcessGroup> group_;
  size_t evaluators_ = 0;
  size_t runs_ = 1;
  Duration earlier_time_{};  // The processor time of those before this one.
  std::optional<CloneGate> gate_;
  std::optional<Time> forked_at_;  // When it last did.
  Time next_search_ = kNever;      // For its children.
  bool is_suspended_ = false;
  std::optional<net::Watchdog> watchdog_;  // Of the zygote, until that has forked it.
  wire::Notice::Counted last_count_;
  Time count_asked_at_ = kNever;  // Unless it has answered.
  Duration told_time_{};          // The processor time in the last count.
  std::optional<wire::Notice> own_count_;
  Time next_look_;
  uint64_t read_at_last_look_ = 0;
  size_t resident_bytes_ = 0;
  size_t childrens_bytes_ = 0;
  Duration measured_at_{};                              // By its processor time.
  std::optional<store::MemoryKills> kills_for_memory_;  // A moment ago, if this worker is large.
  std::optional<store::MemoryKills> latest_kills_;      // One look later.
  std::optional<Death> last_news_;                      // What it wrote before that still counts.
  std::optional<Death> death_;
};

}  // namespace lazuli::node
