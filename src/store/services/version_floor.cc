#include "store/services/version_floor.h"

#include "store/services/wall_clock.h"

namespace lazuli::store {

Task<uint64_t> version_floor(const Ledger& ledger, Quorum& quorum) {
  const std::string key = key_of(Kind::kEpoch, Hash::of("version floor"));
  View view = co_await quorum.read({key});
  view.require_certain();
  const Epoch& epoch = ledger.epoch();
  Record record = view.records[key];
  const std::string of_epoch = fmt::format("{}/", epoch.id());
  // A restore brings the record back, and must jump past that too.
  const uint64_t floor =
      record.value().starts_with(of_epoch) ? record.rank() : next_floor(record.rank(), epoch.version_floor());
  // An alarm has two numbers: one while it is raised, and the next once it has been accepted.
  const uint64_t losses = (view.loss_alarm() + 1) / 2;
  if (losses <= (epoch.loss_alarm() + 1) / 2) {
    if (floor == epoch.version_floor()) co_return floor;
    // Every floor is stored, in the epoch or here, so that a backup has it and its restore rises from it.
    if (floor != record.rank()) record = make_record(key, floor, of_epoch);
  } else if (const std::string cause = of_epoch + std::to_string(losses); record.value() != cause) {
    record = make_record(key, next_floor(floor, latest_clock(view)), cause);
  }
  co_await quorum.write(record);
  co_return record.rank();
}

}  // namespace lazuli::store
