#include "net/connection.h"

#include <sys/socket.h>

namespace lazuli::net {
namespace {

constexpr int kReadsPerTurn = 2;
constexpr size_t kMaxControlBytes = 4096;
constexpr size_t kKeptCapacityBytes = 1024;
// A busy connection is timed by a ping that travels with an urgent message, since only those wait for round
// trips. The answer costs a packet of its own, so only the first few are frequent.
constexpr int kEarlyTimings = 8;
constexpr Duration kEarlyTimingInterval = 100ms;
constexpr Duration kTimingInterval = 2s;

}  // namespace

Connection::Connection(Owner& owner, Buffers& buffers, const TlsContext& tls, Descriptor socket, bool dialled,
                       Time now)
    : owner_(owner),
      buffers_(buffers),
      socket_(std::move(socket)),
      tls_(tls, dialled, ciphertext_),
      now_(now),
      last_used_(now),
      last_sent_(now),
      dialled_(dialled) {
  silence_.restart(now);
  if (dialled) advance_handshake();
}

bool Connection::receive(Time now) {
  now_ = now;
  bool filled = true;
  for (int turn = 0; turn < kReadsPerTurn && filled; ++turn) {
    const std::optional<std::string_view> ciphertext = receive_some(socket_, buffers_.received);
    if (!ciphertext) {
      if (!goodbye_sent_ || !goodbye_received_) throw Error("it closed the connection");
      finished_ = true;
      return false;
    }
    if (!ciphertext->empty()) on_ciphertext(*ciphertext);
    filled = ciphertext->size() == buffers_.received.size();
  }
  const bool unfinished = reader_ && reader_->inside_message();
  // The peer's pings may be stuck behind a long message.
  if (unfinished && now - last_sent_ > kQuietInterval / 2) show_life();
  return filled || unfinished;
}

void Connection::on_ciphertext(std::string_view ciphertext) {
  tls_.feed(ciphertext);
  if (!reader_) advance_handshake();
  // A stranger cannot keep a handshake open by trickling bytes.
  if (reader_ || dialled_) silence_.restart(now_);
  if (!reader_) return;
  for (std::string_view data; !(data = tls_.decrypt(buffers_.decrypted)).empty();) reader_->feed(data, *this);
}

void Connection::advance_handshake() {
  if (!tls_.handshake()) return;
  reader_.emplace(identity().is_member() ? kMaxMessageBytes : kMaxUserMessageBytes);
  if (dialled_) tls_.encrypt(owner_.greeting(*this).frame());
}

void Connection::on_frame(FrameKind kind, Channel channel, std::string bytes) {
  if ((kind == FrameKind::kHello) == greeted_ || goodbye_received_)
    throw Error("it sent a frame out of turn");
  if (kind == FrameKind::kUrgent || kind == FrameKind::kPing) last_used_ = now_;
  switch (kind) {
    case FrameKind::kHello:
      owner_.on_hello(*this, bytes);
      if (!dialled_) tls_.encrypt(owner_.greeting(*this).frame());
      greeted_ = true;
      return;
    case FrameKind::kUrgent:
      return owner_.on_message(*this, channel, std::move(bytes));
    case FrameKind::kPing:
      return control(FrameKind::kPong);
    case FrameKind::kPong:
      if (std::exchange(awaiting_pong_, false)) owner_.on_round_trip(*this, now_ - ping_sent_);
      return;
    case FrameKind::kGoodbye:
      goodbye_received_ = closing_ = true;
      return;
    default:
      return;
  }
}

void Connection::ping() {
  if (awaiting_pong_ || !open()) return;
  control(FrameKind::kPing);
  awaiting_pong_ = true;
  ping_sent_ = now();
  ++pings_;
}

void Connection::control(FrameKind kind) {
  // A peer that has this many frames waiting for it needs no more signs of life.
  if (greeted_ && !goodbye_sent_ && control_.size() < kMaxControlBytes) append_frame_header(control_, kind);
}

size_t Connection::transmit(Outbox* outbox, Time now) {
  now_ = now;
  size_t written = write_ciphertext();
  if (!blocked() && greeted_ && !goodbye_sent_) {
    seal(outbox);
    const bool was_full = ciphertext_.size() > (records_per_write_ - 1) * kTlsRecordBytes;
    written += write_ciphertext();
    // An urgent message waits behind what is sealed, so writes grow only while the socket takes them whole.
    if (was_full)
      records_per_write_ =
          blocked() ? kLeastRecordsPerCall : std::min(2 * records_per_write_, kMostRecordsPerCall);
  }
  if (blocked()) return written;
  if (ciphertext_.capacity() > kKeptCapacityBytes && (outbox == nullptr || outbox->empty())) {
    ciphertext_.shrink_to_fit();
  }
  if (goodbye_sent_ && goodbye_received_ && !std::exchange(stream_ended_, true))
    shutdown(socket_.get(), SHUT_WR);
  return written;
}

void Connection::seal(Outbox* outbox) {
  std::string& plaintext = buffers_.plaintext;
  plaintext.clear();
  if (outbox != nullptr && outbox->has_due(now_)) {
    last_used_ = now_;
    const Duration interval = pings_ < kEarlyTimings ? kEarlyTimingInterval : kTimingInterval;
    if (now_ - ping_sent_ > interval && outbox->has_urgent() && outbox->bytes() < kTlsRecordBytes) ping();
  }
  if (outbox == nullptr || !outbox->inside_frame()) plaintext.append(std::exchange(control_, {}));
  if (outbox != nullptr) outbox->fill(plaintext, records_per_write_ * kTlsRecordBytes, now_, closing_);
  if (outbox != nullptr && !outbox->inside_frame()) plaintext.append(std::exchange(control_, {}));
  if (closing_ && (outbox == nullptr || !outbox->inside_message())) {
    append_frame_header(plaintext, FrameKind::kGoodbye);
    goodbye_sent_ = true;
  }
  if (plaintext.empty()) return;
  ciphertext_.reserve(plaintext.size() + plaintext.size() / 128 + 32);
  tls_.encrypt(plaintext);
  last_sent_ = now_;
}

size_t Connection::write_ciphertext() {
  const size_t written = ciphertext_.empty() ? 0 : send_some(socket_, ciphertext_);
  ciphertext_.erase(0, written);
  return written;
}

void Connection::send_last_words() {
  try {
    if (reader_ && !greeted_ && !dialled_) tls_.encrypt(owner_.greeting(*this).frame());
    write_ciphertext();
  } catch (const Error&) {
    ciphertext_.clear();
  }
}

}  // namespace lazuli::net
