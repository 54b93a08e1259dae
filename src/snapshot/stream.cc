#include "snapshot/stream.h"

#include <cstring>
#include <numeric>

#include "base/error.h"
#include "snapshot/team.h"

namespace lazuli::snapshot {
namespace {

// Each thread has a Tool of its own.
template <typename Tool, typename Work>
void for_each_frame(size_t count, size_t threads, const Work& work) {
  constexpr size_t kFramesPerHelper = 16;
  std::atomic<size_t> begun = 0;
  const auto take_turns = [&] {
    Tool tool;
    for (size_t index = begun++; index < count; index = begun++) work(index, tool);
  };
  Team team(threads, take_turns);
  for (size_t helpers = count / kFramesPerHelper; helpers > 0; --helpers) team.grow();
  take_turns();
  team.wait();
}

}  // namespace

void Output::write_frames(size_t count, Fill fill) {
  fills_[ids_.size()] = std::move(fill);
  ids_.resize(ids_.size() + count);
}

void Output::write_new(const std::vector<size_t>& numbers) {
  struct Tool {
    Compressor compressor;
    Scratch<uint64_t> buffer = Scratch<uint64_t>(kFrameWords);
  };
  for_each_frame<Tool>(numbers.size(), threads_, [&](size_t index, Tool& tool) {
    const size_t number = numbers[index];
    const auto& [first, fill] = *std::prev(fills_.upper_bound(number));
    const Words words = fill(number - first, tool.buffer);
    const FrameId id = ids_[number] = id_of(words);
    std::unique_lock lock(catalogue_mutex_);
    if (!catalogue_.frames.try_emplace(id).second) return;
    lock.unlock();
    const std::string_view frame = tool.compressor.frame_of(words, id);
    sink_(frame);
    lock.lock();
    catalogue_.frames[id] = {epoch_, static_cast<uint32_t>(frame.size())};
    catalogue_.file_bytes[epoch_] += frame.size();
  });
}

void Output::finish() {
  std::vector<size_t> numbers(ids_.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  write_new(numbers);
  catalogue_.narrow_to(ids_, epoch_);
  std::erase_if(numbers, [&](size_t number) { return catalogue_.frames.contains(ids_[number]); });
  write_new(numbers);

  ByteWriter names;
  names.varint(ids_.size());
  for (const FrameId& id : ids_) {
    for (const uint64_t word : id) names.word(word);
  }
  names.varint(sections_.view().size());
  Scratch<uint64_t> words((names.view().size() + sections_.view().size()) / sizeof(uint64_t) + 1);
  std::ranges::copy(sections_.take(),
                    std::ranges::copy(names.view(), reinterpret_cast<char*>(words.data())).out);
  sink_(Compressor().frame_of(words, id_of(words)));
}

Input::Input(Stock& stock, size_t threads) : threads_(threads) {
  ++stock.last().uses;
  ByteReader in(bytes_of(stock.last().use(sections_expander_)));
  frames_.resize(in.count());
  for (Stock::Frame*& frame : frames_) {
    frame = &stock.find({in.word(), in.word()});
    ++frame->uses;
  }
  sections_ = ByteReader(in.sized());
  stock.drop_unused();
}

Words Input::expand(size_t number, Expander& expander) {
  if (number >= frames_.size()) throw Error("a part of a snapshot ends early");
  return frames_[number]->use(expander);
}

void Input::read_frames(size_t count, const Use& use) {
  for_each_frame<Expander>(count, threads_, [&](size_t number, Expander& expander) {
    const size_t index = frames_read_ + number;
    if (index >= frames_.size() || frames_[index] != nullptr) use(number, expand(index, expander));
  });
  frames_read_ += count;
}

Words Input::read_frame() { return expand(frames_read_++, expander_); }

Words Input::read_ahead(size_t frames, bool is_needed_again) {
  const size_t index = frames_read_ + frames;
  if (is_needed_again && index < frames_.size()) ++frames_[index]->uses;
  const Words words = expand(index, expander_);
  if (!is_needed_again) frames_[index] = nullptr;
  return words;
}

void Input::finish() const {
  if (!sections_.done() || frames_read_ < frames_.size()) throw Error("a part of a snapshot is too long");
}

}  // namespace lazuli::snapshot
