#include "simulation/sim_worker.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <utility>

namespace lazuli::simulation {
namespace {

int make_disk_file(size_t bytes) {
  if (bytes == 0) return -1;
  const int file = memfd_create("disk", 0);
  LAZULI_CHECK(ftruncate(file, static_cast<off_t>(bytes)) == 0);
  return file;
}

}  // namespace

SimWorker::SimWorker(node::Relay& relay, sched::Clock& clock, worker::Cores::Host& host, size_t evaluators,
                     size_t disk_bytes, std::vector<SimWorker*>& staff)
    : relay_(relay),
      clock_(clock),
      host_(host),
      staff_(staff),
      disk_file_(make_disk_file(disk_bytes)),
      cores_(evaluators, grant_, host) {
  staff.push_back(this);
}

void SimWorker::crash() {
  death_ = {node::Death::Kind::kCrashed, "crashed in a simulation"};
  cores_.close();
  host_.wake_node();
}

void SimWorker::fill_disk() {
  if (disk_file_ < 0 || writable_file_.valid()) return;
  writable_file_ = Descriptor(dup(disk_file_));
  const Descriptor readable(open(fmt::format("/proc/self/fd/{}", disk_file_).c_str(), O_RDONLY | O_CLOEXEC));
  LAZULI_CHECK(dup2(readable.get(), disk_file_) == disk_file_);
}

void SimWorker::free_disk() {
  if (!writable_file_.valid()) return;
  LAZULI_CHECK(dup2(std::exchange(writable_file_, {}).get(), disk_file_) == disk_file_);
}

void SimWorker::damage_disk() const {
  fallocate(disk_file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
            static_cast<off_t>(disk_.allowance_bytes()));
}

void SimWorker::order(const wire::Order& order, Time now) {
  if (death_) return;
  if (worker_) return worker_->on_order(order, now);
  self_ = net::Peer::from_bytes(order.start().self());
  worker_.emplace(static_cast<Seam&>(*this), clock_, cores_, disk_, order.start(), now);
}

void SimWorker::deliver(net::Message message, Time now) {
  if (!death_) worker_.value().on_message(std::move(message), now);
}

void SimWorker::give_file(uint32_t data, const Descriptor* copy, Time /*now*/) {
  if (!death_) worker_.value().on_file(data, Descriptor(copy != nullptr ? dup(copy->get()) : -1));
}

Time SimWorker::serve(Time& now) {
  std::ignore = relay_.is_congested();  // It forgets the receivers. No ring can fill up here.
  return death_ ? kNever : worker_.value().serve(now);
}

std::optional<wire::Notice> SimWorker::take_notice() {
  if (notices_.empty()) return std::nullopt;
  wire::Notice notice = std::move(notices_.front());
  notices_.pop_front();
  return notice;
}

}  // namespace lazuli::simulation
