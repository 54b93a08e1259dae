// Entries as plain values, and blocks of them.
#pragma once

#include <compare>
#include <random>
#include <vector>

#include "table/kernels.h"

namespace lazuli::table {

struct Sample {
  std::vector<Word> key;  // The hash, and the rest.
  std::vector<Word> value;

  bool operator==(const Sample&) const = default;
};

using Samples = std::vector<Sample>;
using Block = std::vector<Word>;

template <typename Kernel>
Block block_from(const Kernel& kernel) {
  Block block;
  kernel([&](size_t words) { return (block = Block(words, 0xdead)).data(); });
  return block;
}

inline std::vector<Word> sized_draft(const Samples& samples) {
  std::vector<Word> words;
  for (const auto& [key, value] : samples) {
    words.push_back(shape_of(key.size() - 1, key.size() - 1 + value.size()));
    words.insert(words.end(), key.begin(), key.end());
    words.insert(words.end(), value.begin(), value.end());
  }
  return words;
}

inline Block block_of(const Samples& samples, Repeats repeats = Repeats::kKeep) {
  return block_from([&](Allocate room) { sort({sized_draft(samples), Layout::kSized}, repeats, room); });
}

inline Samples samples_of(const Entries& entries) {
  Samples samples;
  for (size_t i = 0; i < entries.size(); ++i) {
    const auto [hash, tail] = entries[i];
    Sample& sample =
        samples.emplace_back(Sample{{hash}, {tail.words + tail.key_size, tail.words + tail.size}});
    sample.key.insert(sample.key.end(), tail.words, tail.words + tail.key_size);
  }
  return samples;
}

// The seed chooses the shapes of the tails, and how the hashes are spread: evenly, on a few values, or in
// crowds.
inline Samples random_samples(uint64_t seed, size_t count, uint64_t salt = 0) {
  std::mt19937_64 random(seed * 31 + salt);
  Samples samples(count);
  for (auto& [key, value] : samples) {
    const Word even = random() % (2 * count) * 0x9e3779b97f4a7c15;
    const std::array<Word, 4> hashes{even, random() % 5 - 2, (random() % 2) << 63 | even >> 40, even >> 20};
    key = {hashes[seed % 4]};
    const size_t kind = seed / 4 % 5;
    key.resize(1 + (kind == 4 ? random() % 3 : kind / 2), random() % 2);
    value.resize(kind == 4 ? random() % 3 : kind % 2, random());
  }
  return samples;
}

}  // namespace lazuli::table
