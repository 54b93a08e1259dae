#include "node/blobs/hand_over.h"

namespace lazuli::node {

void HandOver::begin(const std::set<Hash>& tended_jobs) {
  if (state_ != State::kNew) return;
  if (!vault_.exists()) return take_next_file();
  state_ = State::kUnderWay;
  vault_.list_files([this, tended_jobs](const std::vector<Vault::File>& files) {
    for (const Vault::File& file : files) {
      if (!tended_jobs.contains(file.job)) files_.push_back(file);
    }
    take_next_file();
  });
}

void HandOver::take_next_file() {
  if (files_.empty()) state_ = State::kDone;
  if (files_.empty()) return;
  const Vault::File file = files_.front();
  files_.pop_front();
  vault_.identify(file, [this, file](const std::optional<Hash>& hash) {
    if (!hash) return take_next_file();
    heirs_ = partners_.choose_heirs(file.name);
    wire::PartRequest plea = request_about(file, *hash);
    plea.set_inherit(true);
    ask_next_heir(plea);
  });
}

void HandOver::ask_next_heir(const wire::PartRequest& plea) {
  if (heirs_.wanted == 0 || heirs_.candidates.empty()) return take_next_file();
  const net::Peer heir = heirs_.candidates.front();
  heirs_.candidates.pop_front();
  partners_.call(heir, plea, [this, plea](const wire::PartReply& reply) {
    if (reply.obstacle().empty() && !reply.is_leaving()) --heirs_.wanted;
    ask_next_heir(plea);
  });
}

}  // namespace lazuli::node
