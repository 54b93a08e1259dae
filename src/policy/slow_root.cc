#include "policy/slow_root.h"

#include <algorithm>

namespace lazuli::policy {
namespace {

constexpr double kFarSlower = 0.3;
// One sample is rougher than all of them together.
constexpr double kHealthyShare = 0.4;
// Far longer than the operating system's turns.
constexpr double kSampleSeconds = 0.2;

double share_of(SlowRoot::Use use) { return use.had / use.wanted; }

}  // namespace

Duration SlowRoot::note(Use root, Use others, Time now) {
  if (!kSlowRoot) return {};
  const Reading reading{root, others, now};
  // The sum falls when a node is lost.
  if (!last_ || others.wanted < last_->others.wanted) last_ = healthy_ = reading;
  const Use lately = root - last_->root;
  if (lately.wanted < kSampleSeconds) return {};
  last_ = reading;
  if (share_of(lately) > kHealthyShare) healthy_ = reading;
  const Use own = root - healthy_.root;
  const Use theirs = others - healthy_.others;
  if (theirs.wanted < kSampleSeconds &&
      now - std::max(healthy_.time, probed_at_) > 1s * (int64_t{1} << probes_)) {
    ++probes_;
    probed_at_ = now;
  }
  if (theirs.wanted < kSampleSeconds || share_of(own) > kFarSlower * share_of(theirs)) return {};
  return std::min(now - healthy_.time, std::chrono::duration_cast<Duration>((own.wanted - own.had) * 1s));
}

}  // namespace lazuli::policy
