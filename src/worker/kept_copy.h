// A worker's copy of one of its node's logs of kept work. It is the loop's.
#pragma once

#include <memory>

#include "sched/kept_work.h"
#include "worker/seam.h"

namespace lazuli::worker {

class KeptCopy {
 public:
  KeptCopy(bool is_of_root, size_t room_bytes)
      : is_of_root_(is_of_root), room_(std::make_shared<sched::KeptRoom>(room_bytes)), work_(room_) {}

  sched::KeptWork& work() { return work_; }

  void hear(const wire::Kept& kept) {
    if (kept.is_of_root() != is_of_root_) return;
    work_.merge(kept.records(), sched::KeptWork::kMaxBytes);
    if (kept.is_full()) room_->used_bytes = room_->limit_bytes;
  }

  void tell(Seam& node) {
    const std::string records = work_.take_own();
    for (std::string_view rest = records; !rest.empty();) {
      ByteReader in(rest);
      while (!in.done() && rest.size() - ByteReader(in).rest().size() < kMaxNoticeBytes / 4) {
        in.varint();
        in.raw(sizeof(sched::Name));
        in.sized();
      }
      const std::string_view after = in.rest();
      wire::Notice notice;
      notice.mutable_kept()->set_is_of_root(is_of_root_);
      notice.mutable_kept()->set_records(rest.data(), rest.size() - after.size());
      node.tell(std::move(notice));
      rest = after;
    }
  }

 private:
  bool is_of_root_;
  std::shared_ptr<sched::KeptRoom> room_;
  sched::KeptWork work_;
};

}  // namespace lazuli::worker
