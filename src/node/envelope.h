// Every message between nodes belongs to one run: one attempt at one job, by one root. The run's id follows
// the body, so that neither adding it nor taking it off copies a large packet.
#pragma once

#include <absl/numeric/int128.h>

#include <cstdint>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "net/transport.h"
#include "worker/wire.h"

namespace lazuli::node {

using wire::join_hashes;
using wire::parse;
using wire::split_hashes;

// Nothing else tells one run's values from another's: see docs/identities.md.
using RunId = absl::uint128;

inline std::string_view run_id_bytes(const RunId& run) {
  return {reinterpret_cast<const char*>(&run), sizeof run};
}

// From the first bytes. Throws Error.
inline RunId read_run_id(std::string_view bytes) {
  ByteReader in(bytes);
  const uint64_t low = in.word();
  return absl::MakeUint128(in.word(), low);
}

inline RunId make_run_id(const Hash& job, uint64_t attempt, const net::Peer& root, Time start) {
  ByteWriter out;
  out.hash(job);
  out.word(attempt);
  root.write(out);
  out.word(start.time_since_epoch().count());
  return read_run_id(Hash::of(out.view()).view());
}

inline void send_in_run(net::Transport& transport, const net::Peer& to, net::Channel channel, RunId run,
                        std::string body, net::Priority priority = net::Priority::kUrgent) {
  body.append(run_id_bytes(run));
  transport.send(to, channel, std::move(body), priority);
}

// Leaves the body. Throws Error.
inline RunId take_run_id(std::string& bytes) {
  if (bytes.size() < sizeof(RunId)) throw Error("malformed message: it names no run");
  const size_t body_bytes = bytes.size() - sizeof(RunId);
  const RunId run = read_run_id(std::string_view(bytes).substr(body_bytes));
  bytes.resize(body_bytes);
  return run;
}

}  // namespace lazuli::node
