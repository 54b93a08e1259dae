#include "store/records/announcements.h"

namespace lazuli::store {
namespace {

std::string announcement_key(const Hash& folder) { return key_of(Kind::kPromise, folder, Hash().view()); }

bool is_announcement(const std::string& key) {
  return is_key(key) && key == announcement_key(folder_of(key));
}

}  // namespace

Record announcement(const Hash& folder) { return make_record(announcement_key(folder), 0, {}); }

bool Announcements::hold_if_full(const Record& record) {
  if (!is_announcement(record.key()) || ledger_.room() != Room::kLast) return false;
  folders_.insert(folder_of(record.key()));
  return true;
}

void Announcements::add_records(const Keys& keys, Reply& reply) {
  if (folders_.empty()) return;
  for (const std::string& key : keys.keys()) {
    if (is_announcement(key) && folders_.contains(folder_of(key)))
      *reply.add_records() = announcement(folder_of(key));
  }
}

void Announcements::tell(Reply& page) const {
  for (const Hash& folder : folders_) page.add_announced(bytes_of(folder));
}

void Announcements::hear(const Reply& page) {
  for (const std::string& folder : page.announced()) folders_.insert(Hash::from_bytes(folder));
}

Task<> Announcements::settle() {
  std::erase_if(folders_, [this](const Hash& folder) { return !ledger_.lacks(announcement(folder)); });
  if (folders_.empty() || ledger_.room() == Room::kLast) co_return;
  std::vector<Record> records;
  records.reserve(folders_.size());
  for (const Hash& folder : folders_) records.push_back(announcement(folder));
  co_await ledger_.store(std::move(records));
}

}  // namespace lazuli::store
