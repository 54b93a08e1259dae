#include "worker/letters.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/memory_reserve.h"

namespace lazuli::worker {
namespace {

constexpr size_t kLabelBytes = sizeof(Letter::Label);
static_assert(kLabelBytes == 48, "a label has no padding");

// The node adds the run's id to a message.
constexpr size_t kSpareBytes = 16;

}  // namespace

void LetterWriter::post(Letter letter) {
  LAZULI_CHECK(letter.body.size() <= UINT32_MAX);
  letter.label.bytes = letter.body.size();
  backlog_bytes_ += kLabelBytes + letter.body.size();
  backlog_.push_back(std::move(letter));
}

size_t LetterWriter::room() const {
  const uint64_t unread_bytes = written_ - ring_.at.read;
  if (unread_bytes > ring_.bytes.size()) throw Error("a ring has been overwritten");
  return ring_.bytes.size() - unread_bytes;
}

bool LetterWriter::write(std::string_view part, size_t start) {
  std::string_view rest = part.substr(std::min(first_written_bytes_ - start, part.size()));
  for (size_t left = rest.empty() ? 0 : std::min(rest.size(), room()); left > 0;) {
    const size_t offset = written_ % ring_.bytes.size();
    const size_t bytes = rest.copy(&ring_.bytes[offset], std::min(left, ring_.bytes.size() - offset));
    rest.remove_prefix(bytes);
    left -= bytes;
    written_ += bytes;
    first_written_bytes_ += bytes;
    backlog_bytes_ -= bytes;
  }
  return rest.empty();
}

bool LetterWriter::flush() {
  const uint64_t before = written_;
  for (bool has_asked = false; !backlog_.empty();) {
    const Letter& letter = backlog_.front();
    if (write({reinterpret_cast<const char*>(&letter.label), kLabelBytes}, 0) &&
        write(letter.body, kLabelBytes)) {
      backlog_.pop_front();
      first_written_bytes_ = 0;
      continue;
    }
    // It asks, and then tries again. The reader makes room, and then looks for the request.
    if (std::exchange(has_asked, true)) break;
    ring_.at.writer_waits = 1;
  }
  if (written_ == before) return false;
  if (!backlog_.empty()) ring_.at.writer_waits = 1;
  ring_.at.written = written_;
  return true;
}

void LetterReader::look() {
  const uint64_t end = ring_.at.written;
  if (end - read_ > ring_.bytes.size()) throw Error("a ring has been overwritten");
  end_ = end;
}

void LetterReader::read(size_t bytes, std::string& out) {
  for (size_t left = std::min(bytes - out.size(), end_ - read_); left > 0;) {
    const size_t offset = read_ % ring_.bytes.size();
    const size_t piece = std::min(left, ring_.bytes.size() - offset);
    out.append(&ring_.bytes[offset], piece);
    left -= piece;
    read_ += piece;
  }
}

std::optional<Letter> LetterReader::take() {
  if (!letter_) {
    read(kLabelBytes, label_);
    if (label_.size() < kLabelBytes) return std::nullopt;
    Letter::Label label;
    std::memcpy(&label, label_.data(), kLabelBytes);
    label_.clear();
    const size_t most_bytes = label.kind == Letter::Kind::kControl   ? most_control_bytes_
                              : label.kind == Letter::Kind::kMessage ? net::kMaxMessageBytes - kSpareBytes
                                                                     : 0;
    if (label.kind > Letter::Kind::kEstimate || label.priority > net::Priority::kBulk ||
        label.bytes > most_bytes)
      throw Error("a letter has a senseless label");
    letter_ = {label};
    make_room_for_message(letter_->body, label.bytes + kSpareBytes);
  }
  read(letter_->label.bytes, letter_->body);
  return letter_->body.size() < letter_->label.bytes ? std::nullopt : std::exchange(letter_, std::nullopt);
}

bool LetterReader::release() {
  if (std::exchange(released_, read_) == read_) return false;
  ring_.at.read = read_;
  return ring_.at.writer_waits != 0 && ring_.at.writer_waits.exchange(0) != 0;
}

}  // namespace lazuli::worker
