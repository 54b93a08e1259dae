// One run's part on one node, as far as it touches the program: it carries out the node's orders on an
// Evaluation, and tells the node what comes of it (see seam.h). Protocol logic, on the loop's thread.
//
//                Order.start              Order.stop, or the evaluation ends
//     (made) -----------------> running -------------------------------------> stopped
//        '------------------------- Notice.cannot_start ---------------------------^
#pragma once

#include <exception>
#include <memory>
#include <optional>

#include "worker/context.h"
#include "worker/evaluation.h"
#include "worker/snapshot_seam.h"

namespace lazuli::worker {

class Worker {
 public:
  Worker(Seam& node, sched::Clock& clock, Crew& crew, Disk& disk, const wire::Start& start, Time now);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  // No evaluator may be in a slice.
  ~Worker();

  // These two throw Error on a malformed message.
  void on_message(net::Message message, Time now);
  void on_order(const wire::Order& order, Time now);
  // For Order.file. The descriptor is not valid if the node has no copy.
  void on_file(uint32_t data, Descriptor copy);
  // Advances `now`, and returns when to call it again. It must follow the two calls above at once.
  Time serve(Time& now);
  // Fails the run after an exception from one of these calls. Only serve() may follow.
  void break_off(const std::exception& error);

  // Null unless it is running.
  Evaluation* evaluation() { return is_stopped_ ? nullptr : evaluation_.get(); }
  // Of all evaluators.
  [[nodiscard]] Duration busy_time() const { return timeline_.totals().busy(); }

 private:
  void follow_roster(const wire::Order::Roster& order);
  void start_root(const wire::Entry& order);
  void hold_root();
  void tell_output();
  void tell_memory();
  void trim_disk(Time now);
  void tell_state();
  Time tell_board_news(Time now);
  void tell_count(bool wants_timelines, bool is_last);
  void tell_ending(const Ending& ending);
  void refuse(const std::string& reason);
  void stop();

  SnapshotSeam snapshots_;
  Context context_;
  Timeline timeline_;
  std::unique_ptr<Evaluation> evaluation_;
  sched::Members members_;
  bool is_brief_ = false;  // As in wire::Start, until its first count.
  bool is_stopped_ = false;
  bool is_draining_ = false;
  std::optional<bool> told_idle_;
  bool owes_spare_ = false;
  uint64_t untaken_output_bytes_ = 0;
  wire::Notice::Memory told_memory_;
  uint64_t rooms_heard_ = 0;
  uint64_t measures_ = 0;
  Time next_trim_;
  Time next_board_news_;
  wire::Tally tally_;
  Timeline::Totals totals_at_last_count_;
  Duration processor_time_at_last_count_;
};

}  // namespace lazuli::worker
