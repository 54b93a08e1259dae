#include "node/blobs/keeper.h"

#include <algorithm>
#include <set>

#include "store/encoding.h"

namespace lazuli::node {
namespace {

wire::PartReply refusal_for(std::string obstacle) {
  wire::PartReply reply;
  reply.set_obstacle(std::move(obstacle));
  return reply;
}

wire::PartReply reply_of(const Vault::Written& written) {
  wire::PartReply reply = refusal_for(written.obstacle);
  reply.set_hash(store::bytes_of(written.hash));
  reply.add_marks(written.mark);
  return reply;
}

wire::PartReply reply_of(Vault::Read read) {
  wire::PartReply reply = refusal_for(read.obstacle);
  reply.set_is_lacking(read.is_lacking);
  if (read.is_lacking) reply.mutable_marks()->Add(read.marks.begin(), read.marks.end());
  if (read.obstacle.empty() && !read.marks.empty()) reply.add_marks(read.marks.front());
  for (std::string& piece : read.portion.pieces) reply.add_pieces(std::move(piece));
  if (const std::optional<Bookmark>& next = read.portion.next) {
    reply.mutable_next()->set_offset(next->offset);
    reply.mutable_next()->set_pieces(next->pieces);
    reply.mutable_next()->set_hash(store::bytes_of(next->hash));
  }
  return reply;
}

// For either kind of a vault's answer.
auto replying(Partners::OnReply done) {
  return [done = std::move(done)](auto&& result) { done(reply_of(std::forward<decltype(result)>(result))); };
}

Bookmark bookmark_of(const wire::Bookmark& at) {
  if (at.offset() < 0) throw Error("malformed message: it reads before the start of a file");
  return at.offset() == 0 ? Bookmark{} : Bookmark{at.offset(), at.pieces(), Hash::from_bytes(at.hash())};
}

}  // namespace

struct Keeper::Spreading {
  wire::PartRequest plea;
  Partners::Choice partners;  // Its `wanted` are the copies that may yet be made.
  wire::PartReply reply;
  OnReply done;
};

void Keeper::serve(const net::Peer& from, wire::PartRequest request, OnReply done) {
  if (!is_file_name(request.name())) throw Error("malformed message: it names no part of a snapshot");
  const Vault::File file{Hash::from_bytes(request.job()), request.name()};
  const Hash hash = Hash::from_bytes(request.hash());
  for (const wire::KeptFiles& kept : request.kept()) remove_unkept(file.job, kept, request.sweeps_shared());
  switch (request.body_case()) {
    case wire::PartRequest::kOpen:
      return open(file, request.open(), /*is_copy=*/false,
                  [=, this](const Target& target, wire::PartReply reply) {
                    if (target.draft)
                      writing_[{from, file}] = {
                          target, from == transport_.self() ? net::Watch() : net::Watch(transport_, from)};
                    done(std::move(reply));
                  });
    case wire::PartRequest::kAppend:
    case wire::PartRequest::kFinish:
    case wire::PartRequest::kGiveUp:
      return write({from, file}, std::move(request), done);
    case wire::PartRequest::kRead:
      return try_vaults(
          [=, at = bookmark_of(request.read()),
           portion_bytes = request.portion_bytes() > 0 ? request.portion_bytes() : kPortionBytes](
              Vault& vault, OnReply answer) {
            vault.read(file, hash, at, replying(std::move(answer)), portion_bytes);
          },
          std::move(done));
    case wire::PartRequest::kSpread:
      if (is_draining_) tended_jobs_.insert(file.job);
      return spread({file, hash, request.spread()}, request, std::move(done));
    case wire::PartRequest::kKeep:
      return keep(from, {file, hash, request.keep()}, std::move(done));
    case wire::PartRequest::kInherit:
      return inherit(from, {file, hash, kNoTurn}, std::move(done));
    case wire::PartRequest::BODY_NOT_SET:
      throw Error("empty message about a part of a snapshot");
  }
}

void Keeper::remove_unkept(const Hash& job, const wire::KeptFiles& kept, bool also_if_shared) {
  const auto is_old = [prefixes = std::set<std::string>(kept.prefixes().begin(), kept.prefixes().end()),
                       first_new = kept.first_new(), suffix = kept.suffix()](const std::string& name) {
    const auto after = prefixes.upper_bound(name);
    return name < first_new && name.ends_with(suffix) &&
           (after == prefixes.begin() || !name.starts_with(*std::prev(after)));
  };
  for (Vault* vault : vaults_) {
    if (also_if_shared || !vault->is_shared()) vault->remove_if(job, is_old);
  }
}

void Keeper::try_vaults(const std::function<void(Vault&, OnReply)>& attempt, OnReply done, size_t index,
                        wire::PartReply refusal) {
  if (index == vaults_.size() || (index > 0 && !vaults_[index]->exists())) return done(std::move(refusal));
  attempt(*vaults_[index], [=, this, done = std::move(done)](wire::PartReply reply) {
    reply.set_is_shared(vaults_[index]->is_shared());
    if (reply.obstacle().empty()) return done(std::move(reply));
    if (index > 0 && (reply.is_lacking() || !refusal.is_lacking())) {
      reply.set_obstacle(refusal.obstacle());
      reply.set_is_lacking(refusal.is_lacking());
    }
    reply.mutable_marks()->MergeFrom(refusal.marks());
    try_vaults(attempt, done, index + 1, std::move(reply));
  });
}

void Keeper::open(const Vault::File& file, const wire::Opening& terms, bool is_copy, const OnOpen& done) {
  const auto target = std::make_shared<Target>();
  const auto attempt = [=](Vault& vault, const OnReply& answer) {
    if (terms.must_be_shared() && !vault.is_shared())
      return answer(refusal_for("it has no --snapshots folder"));
    *target = {&vault, vault.begin(file, is_copy, [=](Vault::Written written) {
                 if (written.obstacle.empty() && std::ranges::count(terms.shunned_marks(), written.mark) > 0)
                   written.obstacle = "its disk has failed lately";
                 if (!written.obstacle.empty()) target->vault->give_up(std::exchange(target->draft, nullptr));
                 answer(reply_of(written));
               })};
  };
  try_vaults(attempt, [=](wire::PartReply reply) { done(*target, std::move(reply)); });
}

void Keeper::write(const Key& key, wire::PartRequest request, const OnReply& done) {
  const auto found = writing_.find(key);
  if (found == writing_.end()) return done(refusal_for("the link to its keeper broke"));
  const Target target = found->second.first;
  if (request.has_append())
    return target.vault->append(target.draft, std::move(*request.mutable_append()), replying(done));
  writing_.erase(found);
  if (request.has_give_up()) {
    target.vault->give_up(target.draft);
    return done({});
  }
  target.vault->finish(target.draft, [=](const Vault::Written& written) {
    if (!written.obstacle.empty()) target.vault->give_up(target.draft);
    done(reply_of(written));
  });
}

void Keeper::on_peer_lost(const net::Peer& peer) {
  std::erase_if(writing_, [&](const auto& entry) {
    const Target& target = entry.second.first;
    if (entry.first.first == peer) target.vault->give_up(target.draft);
    return entry.first.first == peer;
  });
}

void Keeper::check(const Finished& file, OnReply done) {
  try_vaults(
      [=](Vault& vault, OnReply answer) {
        vault.check(file.file, file.hash, file.turn, replying(std::move(answer)));
      },
      [done = std::move(done)](wire::PartReply reply) {
        // A copy in a folder that has lost its mark can never be shown to have gone.
        if (reply.marks().empty()) reply.add_marks(0);
        done(std::move(reply));
      });
}

void Keeper::spread(const Finished& file, wire::PartRequest request, OnReply done) {
  if (const std::string source = std::exchange(*request.mutable_source(), {}); !source.empty()) {
    return keep(net::Peer::from_bytes(source), file, [=, this](wire::PartReply reply) {
      reply.obstacle().empty() ? spread(file, request, done) : done(std::move(reply));
    });
  }
  std::vector<net::Peer> former;
  for (const std::string& keeper : request.former_keepers()) former.push_back(net::Peer::from_bytes(keeper));
  request.set_keep(file.turn);
  check(file, [this, former, plea = std::move(request), done = std::move(done)](wire::PartReply reply) {
    if (!reply.obstacle().empty() || reply.is_shared()) return done(std::move(reply));
    reply.add_keepers(transport_.self().bytes());
    const auto spreading =
        std::make_shared<Spreading>(plea, partners_.choose(former), std::move(reply), done);
    if (spreading->partners.wanted == 0) return done(spreading->reply);
    for (size_t copies = spreading->partners.wanted; copies > 0; --copies) ask_next_partner(spreading);
  });
}

// Another stands in for each that fails or is leaving, while there is one.
void Keeper::ask_next_partner(const std::shared_ptr<Spreading>& spreading) {
  const auto close_one = [spreading] {
    if (--spreading->partners.wanted == 0) spreading->done(spreading->reply);
  };
  std::deque<net::Peer>& candidates = spreading->partners.candidates;
  if (candidates.empty()) return close_one();
  const net::Peer partner = candidates.front();
  candidates.pop_front();
  partners_.call(partner, spreading->plea, [=, this](const wire::PartReply& reply) {
    if (!reply.obstacle().empty()) return ask_next_partner(spreading);
    spreading->reply.add_keepers(partner.bytes());
    spreading->reply.mutable_marks()->MergeFrom(reply.marks());
    reply.is_leaving() ? ask_next_partner(spreading) : close_one();
  });
}

void Keeper::keep(const net::Peer& source, const Finished& file, OnReply done) {
  const Key key{source, file.file};
  std::vector<OnReply>& askers = copying_[key];
  askers.push_back(std::move(done));
  if (askers.size() > 1) return;
  const auto answer = [this, key](wire::PartReply reply) {
    reply.set_is_leaving(is_draining_);
    const auto ended = copying_.extract(key);
    for (const OnReply& asker : ended.mapped()) asker(reply);
  };
  check(file, [=, this](const wire::PartReply& found) {
    if (found.obstacle().empty()) return answer(found);
    open(file.file, {}, /*is_copy=*/true, [=, this](const Target& target, const wire::PartReply& opened) {
      if (!target.draft) return answer(opened);
      wire::PartRequest read = request_about(file.file, file.hash);
      read.mutable_read();
      copy(source, std::move(read), target, [=](const wire::PartReply& copied) {
        if (!copied.obstacle().empty()) target.vault->give_up(target.draft);
        answer(copied);
      });
    });
  });
}

void Keeper::inherit(const net::Peer& source, const Finished& file, OnReply done) {
  if (is_draining_) return done(refusal_for("it is leaving too"));
  vaults_.front()->identify(file.file, [=, this, done = std::move(done)](const std::optional<Hash>& own) {
    own ? done({}) : keep(source, file, done);
  });
}

// The same pieces under the same key make the same file. It asks for more only as the disk keeps up.
void Keeper::copy(const net::Peer& source, wire::PartRequest read, const Target& target,
                  const OnReply& done) {
  // The job's own bulk messages wait behind a portion.
  constexpr Duration kLongestPortion = 10ms;
  read.set_portion_bytes(
      1 + static_cast<uint64_t>(transport_.estimate(source).bytes_per_second * seconds(kLongestPortion)));
  partners_.call(source, read, [=, this](wire::PartReply portion) mutable {
    if (!portion.obstacle().empty()) return done(std::move(portion));
    if (portion.pieces().empty() && portion.has_next()) return done(refusal_for("its keeper gave nothing"));
    *read.mutable_read() = portion.next();
    const Vault::OnWritten go_on = [=, this](const Vault::Written& written) {
      written.obstacle.empty() ? copy(source, read, target, done) : done(reply_of(written));
    };
    for (int left = portion.pieces_size(); std::string & piece : *portion.mutable_pieces())
      target.vault->append(target.draft, std::move(piece),
                           --left == 0 && portion.has_next() ? go_on : nullptr);
    if (!portion.has_next()) target.vault->finish(target.draft, replying(done));
  });
}

}  // namespace lazuli::node
