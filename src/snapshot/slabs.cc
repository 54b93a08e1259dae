#include "snapshot/slabs.h"

#include "base/word_packing.h"

namespace lazuli::snapshot {
namespace {

// For each slab: its marks, and where its last object starts if that overhangs.
using SavedMarks = std::array<uint64_t, kTractSlabs*(kGranuleWords / 64 + 1)>;

}  // namespace

void Slab::count() {
  for (size_t i = 0; i < marks_.size(); ++i) {
    marks_before_[i] = words_;
    words_ += std::popcount(marks_[i].load(kRelaxed));
  }
  if (!overhanging_.empty()) words_ += index_of(overhanging_.data()) + overhanging_.size() - kGranuleWords;
}

Tract::Tract(uint64_t address, size_t number) {
  for (size_t index = 0; index < kTractSlabs; ++index) {
    slabs_[index].start_ = &memory_at(address)[index * kGranuleWords];
    slabs_[index].number_ = number * kTractSlabs + index;
  }
}

void Tract::count() {
  for (Slab& slab : slabs_) {
    slab.count();
    words_ += slab.words();
  }
}

std::string Tract::save_marks() const {
  SavedMarks words;
  for (uint64_t* word = words.data(); const Slab& slab : slabs_) {
    for (const std::atomic<uint64_t>& marks : slab.marks_) *word++ = marks.load(Slab::kRelaxed);
    *word++ = slab.overhanging_.empty() ? kGranuleWords : Slab::index_of(slab.overhanging_.data());
  }
  std::array<char, most_packed_bytes(SavedMarks().size())> packed;
  return {packed.data(), pack(words, packed.data())};
}

void Tract::restore_marks(std::string_view saved) {
  SavedMarks words;
  unpack(saved, words);
  for (const uint64_t* word = words.data(); Slab & slab : slabs_) {
    for (std::atomic<uint64_t>& marks : slab.marks_) marks.store(*word++, Slab::kRelaxed);
    if (const uint64_t last = *word++; last < kGranuleWords)
      slab.overhanging_ = {slab.start_ + last, Header{slab.start_[last]}.words()};
  }
}

Slabs::Slabs(std::vector<uint64_t>& addresses, std::function<void(Tract&)> prepare)
    : addresses_(addresses), prepare_(std::move(prepare)), numbered_(addresses.size()) {
  for (size_t number = 0; number < addresses.size(); ++number) numbers_.emplace(addresses[number], number);
}

size_t Slabs::number_for(uint64_t address) {
  if (const auto found = numbers_.find(address); found != numbers_.end()) return found->second;
  while (least_vacancy_ < addresses_.size() && addresses_[least_vacancy_] != 0) ++least_vacancy_;
  addresses_.resize(std::max(addresses_.size(), least_vacancy_ + 1));
  numbered_.resize(addresses_.size());
  addresses_[least_vacancy_] = address;
  return least_vacancy_;
}

Tract& Slabs::add(const uint64_t* object) {
  const std::scoped_lock lock(mutex_);
  std::atomic<Middle*>& middle = top_[digit(object, 2)];
  if (middle == nullptr) middle = &middles_.emplace_back();
  std::atomic<Bottom*>& bottom = (*middle)[digit(object, 1)];
  if (bottom == nullptr) bottom = &bottoms_.emplace_back();
  std::atomic<Tract*>& slot = (*bottom)[digit(object, 0)];
  if (slot != nullptr) return *slot;
  const uint64_t address = Tract::address_of(object);
  Tract& tract = tracts_.emplace_back(address, number_for(address));
  numbered_[tract.number()] = &tract;
  prepare_(tract);
  slot = &tract;
  return tract;
}

}  // namespace lazuli::snapshot
