#include "blob/stream.h"

#include <cstring>

#include "base/error.h"
#include "blob/team.h"

namespace lazuli::blob {

size_t Output::write_blobs(size_t count, Fill fill) {
  fills_[ids_.size()] = std::move(fill);
  ids_.resize(ids_.size() + count);
  return ids_.size() - count;
}

void Output::write_new() {
  struct Tool {
    Compressor compressor;
    Scratch<uint64_t> buffer;
  };
  std::vector<size_t> numbers;
  for (size_t number = 0; const std::optional<Id>& id : ids_) {
    if (!id || !catalogue_.blobs.contains(*id)) numbers.push_back(number);
    ++number;
  }
  for_each_in_parallel<Tool>(numbers.size(), threads_, [&](size_t index, Tool& tool) {
    const size_t number = numbers[index];
    const auto& [first, fill] = *std::prev(fills_.upper_bound(number));
    const auto [words, is_opaque] = fill(number - first, tool.buffer);
    const Id id = ids_[number].emplace(with_opacity(catalogue_.key.id_of(words), is_opaque));
    std::unique_lock lock(catalogue_mutex_);
    if (!catalogue_.blobs.try_emplace(id).second) return;
    lock.unlock();
    const std::string_view frame = tool.compressor.frame_of(words, id);
    sink_(frame);
    lock.lock();
    catalogue_.blobs[id] = {file_, static_cast<uint32_t>(frame.size())};
    catalogue_.file_bytes[file_] += frame.size();
  });
}

std::vector<Id> Output::ids() const {
  std::vector<Id> all;
  for (size_t number = 0; number < ids_.size(); ++number) all.push_back(id(number));
  return all;
}

void Output::finish() {
  write_new();
  catalogue_.narrow_to(ids(), file_);
  write_new();

  ByteWriter names;
  for (const uint64_t word : catalogue_.key.words) names.word(word);
  names.varint(ids_.size());
  for (const Id& id : ids()) {
    for (const uint64_t word : id) names.word(word);
  }
  names.varint(sections_.view().size());
  Scratch<uint64_t> words((names.view().size() + sections_.view().size()) / sizeof(uint64_t) + 1);
  std::ranges::copy(sections_.take(),
                    std::ranges::copy(names.view(), reinterpret_cast<char*>(words.data())).out);
  sink_(Compressor().frame_of(words, with_opacity(catalogue_.key.id_of(words), false)));
}

Input::Input(Stock& stock, size_t threads) : threads_(threads) {
  ++stock.last().uses;
  const Words words = stock.last().use(sections_expander_);
  ByteReader in(bytes_of(words));
  key_ = {{in.word(), in.word(), in.word(), in.word()}};
  check(words, stock.last().id);
  frames_.resize(in.count());
  for (Stock::Frame*& frame : frames_) {
    frame = &stock.find({in.word(), in.word()});
    ++frame->uses;
  }
  sections_ = ByteReader(in.sized());
  stock.drop_unused();
}

Words Input::expand(size_t number, Expander& expander) {
  if (number >= frames_.size() || frames_[number] == nullptr) throw Error("a part of a snapshot ends early");
  return check(frames_[number]->use(expander), frames_[number]->id);
}

Words Input::check(Words words, const Id& id) const {
  if (with_opacity(key_.id_of(words), is_opaque(id)) != id) throw Error("a part of a snapshot is damaged");
  return words;
}

void Input::read_frames(size_t count, const Use& use) {
  for_each_in_parallel<Expander>(count, threads_, [&](size_t number, Expander& expander) {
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

void Input::drop_ahead(size_t frames) {
  Stock::Frame* frame = std::exchange(frames_.at(frames_read_ + frames), nullptr);
  if (frame != nullptr && --frame->uses == 0) frame->drop();
}

void Input::finish() const {
  if (!sections_.done() || frames_read_ < frames_.size()) throw Error("a part of a snapshot is too long");
}

}  // namespace lazuli::blob
