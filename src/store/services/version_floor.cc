#include "store/services/version_floor.h"

#include "store/services/wall_clock.h"

namespace lazuli::store {
namespace {

// The floor rises by this much, whatever the clocks say.
constexpr uint64_t kLeastRise = uint64_t{1} << 20;

}  // namespace

Task<uint64_t> version_floor(const Ledger& ledger, Quorum& quorum) {
  const std::string key = key_of(Kind::kEpoch, Hash::of("version floor"));
  View view = co_await quorum.read({key});
  view.require_certain();
  const Epoch& epoch = ledger.epoch();
  const uint64_t floor = std::max(epoch.version_floor(), view.records[key].rank());
  // An alarm has two numbers: one while it is raised, and the next once it has been accepted.
  const uint64_t losses = (view.loss_alarm() + 1) / 2;
  if (losses <= (epoch.loss_alarm() + 1) / 2) co_return floor;
  Record record = view.records[key];
  if (const std::string cause = fmt::format("{}/{}", epoch.id(), losses); record.value() != cause)
    record = make_record(key, std::max(floor + kLeastRise, latest_clock(view)), cause);
  co_await quorum.write(record);
  co_return record.rank();
}

}  // namespace lazuli::store
