#include "node/snapshots/files_in_use.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lazuli::node {
namespace {

std::set<std::string> files_of(const store::Snapshot& snapshot) {
  std::set<std::string> files;
  for (const store::SnapshotPart& part : snapshot.parts()) {
    if (part.has_file()) files.insert(part.file());
    for (const store::SnapshotPart& base : part.bases()) files.insert(base.file());
  }
  return files;
}

}  // namespace

std::string part_file_prefix(uint64_t attempt, uint32_t epoch) {
  return fmt::format("{:010}-{:010}-", attempt, epoch);
}

void FilesInUse::inherit(const store::SnapshotSlot& slot) {
  named_.at(slot.number() % 2).files = files_of(slot.snapshot());
}

bool FilesInUse::offer(const store::Snapshot& snapshot, uint32_t epoch) {
  const auto is_in_use = [&](const store::SnapshotPart& base) {
    return named_[0].files.contains(base.file()) || named_[1].files.contains(base.file());
  };
  unfounded_.clear();
  offered_epoch_ = epoch;
  for (const store::SnapshotPart& part : snapshot.parts()) {
    if (!std::ranges::all_of(part.bases(), is_in_use)) unfounded_.push_back(part.writer());
  }
  if (!unfounded_.empty()) return false;
  named_.back() = {epoch, files_of(snapshot)};
  return true;
}

bool FilesInUse::commit(uint32_t slot) {
  const Named& named = named_.at(slot) = std::exchange(named_.back(), {});
  committed_epoch_ = named.epoch;
  return !named.files.empty();
}

wire::KeptFiles FilesInUse::kept(uint32_t new_epoch) const {
  wire::KeptFiles kept;
  for (const Named& named : named_) kept.mutable_prefixes()->Add(named.files.begin(), named.files.end());
  kept.set_first_new(part_file_prefix(attempt_, new_epoch));
  return kept;
}

void FilesInUse::describe(wire::Cut& cut) const {
  const std::string first_new = part_file_prefix(attempt_, cut.epoch());
  std::set<std::string> prefixes;
  for (const Named& named : named_) {
    cut.add_kept_epochs(named.epoch);
    for (const std::string& file : named.files) prefixes.insert(file.substr(0, first_new.size()));
  }
  cut.mutable_kept()->mutable_prefixes()->Add(prefixes.begin(), prefixes.end());
  cut.mutable_kept()->set_first_new(first_new);
  cut.set_committed_epoch(committed_epoch_);
  cut.mutable_unfounded()->Add(unfounded_.begin(), unfounded_.end());
  if (!unfounded_.empty()) cut.set_unfounded_epoch(offered_epoch_);
}

}  // namespace lazuli::node
