#include "store/records/structure_check.h"

#include <spdlog/spdlog.h>

namespace lazuli::store {

bool StructureCheck::ends_within(Duration limit) const {
  return !verdict_.valid() || verdict_.wait_for(limit) == std::future_status::ready;
}

void StructureCheck::begin() {
  const std::scoped_lock lock(mutex_);
  if (!ends_within({})) return;
  verdict_ = {};
  is_interrupted_ = false;
  table_.take_snapshot();
  try {
    verdict_ = std::async(std::launch::async, [this] { return check(); });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot check the database yet: {}", error.what());
    table_.drop_snapshot();
  }
}

Disk::Structure StructureCheck::check() {
  Disk::Structure found = Disk::Structure::kSound;
  try {
    table_.check_structure();
  } catch (const DiskBroken& error) {
    // A walk that was cut short takes the pages that it has not reached for lost.
    found = is_interrupted_ ? Disk::Structure::kUnchecked : Disk::Structure::kBroken;
    if (found == Disk::Structure::kBroken) spdlog::error("{}", error.what());
  } catch (const DiskUnreadable&) {
    found = Disk::Structure::kUnreadable;
  } catch (const Error&) {
    found = Disk::Structure::kUnchecked;
  }
  table_.drop_snapshot();
  return found;
}

Disk::Structure StructureCheck::verdict() {
  const std::scoped_lock lock(mutex_);
  if (!verdict_.valid()) return Disk::Structure::kUnchecked;
  return ends_within({}) ? verdict_.get() : Disk::Structure::kChecking;
}

void StructureCheck::interrupt() {
  const std::scoped_lock lock(mutex_);
  is_interrupted_ = true;
  for (Duration limit{}; !ends_within(limit); limit = 1ms) table_.interrupt();
}

}  // namespace lazuli::store
