#include "store/services/manifests.h"

#include <algorithm>
#include <set>

#include "packages/library_names.h"

namespace lazuli::store {
namespace {

const std::string& name_of(const ModuleRecord* record) { return record->version().module(); }
uint64_t number_of(const ModuleRecord* record) { return record->version().version(); }
uint64_t stamp_of(const ModuleRecord& record) { return record.version().pushed_unix_ms(); }
bool is_hidden(std::string_view name) { return name.find(':') != std::string_view::npos; }
bool is_lone(const ModuleRecord& record) { return record.package().empty(); }
bool is_whole(const ModuleRecord& record) { return !is_lone(record) && record.cabal().left_out().empty(); }

bool is_retirement(const ModuleRecord& record) {
  return record.source().text() == packages::retirement_text(name_of(&record));
}

std::string package_name(const ModuleRecord& record) {
  if (!record.cabal().name().empty()) return record.cabal().name();
  const auto hidden = std::ranges::find_if(record.package_modules(), is_hidden);
  return hidden == record.package_modules().end() ? "" : hidden->substr(0, hidden->find(':'));
}

void add_import(packages::Manifest& manifest, const std::string& name, uint64_t version) {
  packages::Module& import = *manifest.add_pushed_with();
  import.set_name(name);
  import.set_version(version);
}

}  // namespace

const ModuleRecord& Manifests::load(const std::string& name, uint64_t version) {
  const std::pair key(name, version);
  if (const auto found = loaded_.find(key); found != loaded_.end()) return found->second;
  ModuleRecord& record = loaded_[key] = records_.load(name, version);
  // A request may read thousands.
  if (!is_retirement(record)) std::string().swap(*record.mutable_source()->mutable_text());
  return record;
}

// The newest version below that number which was no lone file.
const ModuleRecord* Manifests::last_packaged(const std::string& name, uint64_t below,
                                             uint64_t until_unix_ms) {
  for (const Record& summary : records_.written_versions(name)) {
    if (summary.rank() >= below || summary.key() != key_in_package(name, summary.rank()) ||
        !records_.last_of_package(summary))
      continue;
    if (const ModuleRecord& record = load(name, summary.rank()); stamp_of(record) <= until_unix_ms)
      return &record;
  }
  return nullptr;
}

Manifests::Draft Manifests::written(const ModuleRecord& record) {
  if (is_lone(record)) return {&record, {&record}};
  Draft draft{&record};
  for (const std::string& name : record.package_modules()) {
    if (!packages::is_seal(name)) draft.modules.push_back(&load(name, number_of(&record)));
  }
  return draft;
}

// The pushes before a file of a Cabal package go back to its last whole one, which may have had no Cabal
// file.
Manifests::Draft Manifests::with_left_out(const ModuleRecord& record) {
  Draft draft = written(record);
  if (record.cabal().left_out().empty()) return draft;
  const auto inherit = [&](const ModuleRecord& earlier) {
    for (const std::string& name : earlier.package_modules()) {
      if ((is_hidden(name) || packages::lists(record.cabal().left_out(), name)) &&
          std::ranges::count(draft.modules, name, name_of) == 0)
        draft.modules.push_back(&load(name, number_of(&earlier)));
    }
  };
  const std::string& seal = *record.package_modules().rbegin();
  for (const ModuleRecord* earlier = &record;
       (earlier = last_packaged(seal, number_of(earlier))) != nullptr;) {
    inherit(*earlier);
    if (is_whole(*earlier)) return draft;
  }
  for (const ModuleRecord* module : std::vector(draft.modules)) {
    const ModuleRecord* earlier = last_packaged(name_of(module), number_of(module));
    if (earlier != nullptr && earlier->cabal().name().empty()) inherit(*earlier);
  }
  return draft;
}

// A later push that has one of a plain folder's modules. One with a Cabal file comes first.
const ModuleRecord* Manifests::displacer_of(const ModuleRecord& folder, uint64_t until_unix_ms) {
  const auto [entry, is_new] = displacers_.try_emplace({folder.package(), number_of(&folder), until_unix_ms});
  if (!is_new) return entry->second;
  for (const std::string& name : folder.package_modules()) {
    const ModuleRecord* last = last_packaged(name, UINT64_MAX, until_unix_ms);
    if (last == nullptr || number_of(last) <= number_of(&folder)) continue;
    entry->second = last;
    if (!last->cabal().name().empty()) break;
  }
  return entry->second;
}

// The last push of a Cabal package by that time, if it still had this version. A plain folder became such a
// package when one of its files was pushed with a Cabal file.
const ModuleRecord* Manifests::seal_with(const ModuleRecord& module, uint64_t until_unix_ms) {
  const ModuleRecord* push = module.cabal().name().empty() ? displacer_of(module, until_unix_ms) : &module;
  if (push == nullptr || push->cabal().name().empty()) return nullptr;
  const ModuleRecord* seal = last_packaged(*push->package_modules().rbegin(), UINT64_MAX, until_unix_ms);
  if (seal == nullptr || number_of(seal) <= number_of(push)) seal = push;
  if (is_whole(*seal) && number_of(seal) != number_of(&module)) return nullptr;
  return std::ranges::count(with_left_out(*seal).modules, &module) > 0 ? seal : nullptr;
}

// Whether a module that had no later push by that time imports this one of the same push.
bool Manifests::has_importer(const ModuleRecord& module, uint64_t until_unix_ms) {
  return std::ranges::any_of(written(module).modules, [&](const ModuleRecord* other) {
    const auto& imports = other->imports().versions();
    return std::ranges::count(imports, name_of(&module), &ModuleVersion::module) > 0 &&
           last_packaged(name_of(other), UINT64_MAX, until_unix_ms) == other;
  });
}

// None if the module was never in a package, or if that had moved on without it.
std::optional<Manifests::Draft> Manifests::push_before_file(const ModuleRecord& file) {
  const ModuleRecord* before = last_packaged(name_of(&file), number_of(&file));
  if (before == nullptr || is_retirement(file)) return std::nullopt;
  if (const ModuleRecord* seal = seal_with(*before, stamp_of(file))) return with_left_out(*seal);
  if (!before->cabal().name().empty()) return std::nullopt;
  if (displacer_of(*before, stamp_of(file)) != nullptr && !has_importer(*before, stamp_of(file)))
    return std::nullopt;
  return written(*before);
}

// By the lone files that were pushed in their places.
void Manifests::replace_files(Draft& draft, uint64_t until_unix_ms) {
  for (const ModuleRecord*& module : draft.modules) {
    const std::vector<Record> versions = records_.written_versions(name_of(module));
    for (auto later = versions.rbegin(); later != versions.rend(); ++later) {
      if (later->rank() <= number_of(module) || !records_.last_of_package(*later)) continue;
      if (later->key() == key_in_package(name_of(module), later->rank())) break;
      const ModuleRecord& file = load(name_of(module), later->rank());
      if (stamp_of(file) > until_unix_ms || !push_before_file(file)) break;
      module = &file;
    }
  }
}

Manifests::Draft Manifests::draft_of(const ModuleRecord& record, bool is_newest) {
  Draft draft = is_lone(record) ? push_before_file(record).value_or(written(record)) : with_left_out(record);
  if (is_lone(*draft.head) || (is_whole(record) && !is_newest)) return draft;
  replace_files(draft, is_newest ? UINT64_MAX : stamp_of(record));
  // Whatever the stamps say, a version has itself, and the modules that it imported.
  for (const ModuleRecord*& module : draft.modules) {
    const auto& imports = record.imports().versions();
    const auto import = std::ranges::find(imports, name_of(module), &ModuleVersion::module);
    if (name_of(module) == name_of(&record)) module = &record;
    if (!is_newest && import != imports.end()) module = &load(import->module(), import->version());
  }
  return draft;
}

// It imported other versions with no list, of which no more can come. Their stamps point to the last that was
// pushed before it, or if they say that none was, to the newest. Each stamp is one clock's, so that counts
// only if the order of this replica's log says the same. Otherwise the user must say, with a pin.
void Manifests::guess_imports(const ModuleRecord& importer, packages::Manifest& manifest) {
  const uint64_t position = records_.summary_of(name_of(&importer), number_of(&importer)).position();
  std::set<std::string> seen{name_of(&importer)};
  std::vector<const ModuleRecord*> found{&importer};
  for (size_t i = 0; i < found.size(); ++i) {
    for (const std::string& name : found[i]->source().imports()) {
      if (!seen.insert(name).second) continue;
      std::vector<uint64_t> candidates;
      uint64_t by_stamps = 0;
      uint64_t by_log = 0;
      for (const Record& summary : records_.versions_of(name)) {
        const ModuleRecord& module = load(name, summary.rank());
        if (module.has_imports()) break;
        candidates.push_back(summary.rank());
        if (stamp_of(module) <= stamp_of(importer)) by_stamps = summary.rank();
        if (summary.position() < position) by_log = summary.rank();
      }
      if (candidates.empty()) continue;
      if (by_stamps == 0) by_stamps = candidates.back();
      if (candidates.size() == 1 || by_stamps == by_log) {
        add_import(manifest, name, by_stamps);
        found.push_back(&load(name, by_stamps));
      } else {
        manifest.add_doubtful_imports(name);
      }
    }
  }
}

packages::Manifest Manifests::manifest_of(const ModuleRecord& record, bool is_newest) {
  Draft draft = draft_of(record, is_newest);
  packages::Manifest manifest;
  manifest.set_owner(draft.head->version().owner());
  manifest.set_package(package_name(*draft.head));
  manifest.set_number(number_of(draft.head));
  *manifest.mutable_cabal() = draft.head->cabal();
  manifest.set_is_lone_file(is_lone(*draft.head));
  manifest.set_is_retirement(is_retirement(record));
  std::set<std::string> seen;
  for (const ModuleRecord* one : draft.modules) {
    packages::Module& module = *manifest.add_modules();
    module.set_name(name_of(one));
    module.set_version(number_of(one));
    module.set_hash(one->version().hash());
    *module.mutable_imports() = one->source().imports();
    manifest.set_pushed_unix_ms(std::max(manifest.pushed_unix_ms(), stamp_of(*one)));
    seen.insert(name_of(one));
  }
  // If its files were pushed one by one, the one that was asked for has the first say, and then the latest.
  std::ranges::stable_sort(draft.modules, std::greater{}, [&](const ModuleRecord* one) {
    return std::pair(one == &record && !is_newest && !is_whole(record), stamp_of(*one));
  });
  for (const ModuleRecord* one : draft.modules) {
    for (const ModuleVersion& import : one->imports().versions()) {
      if (seen.insert(import.module()).second) add_import(manifest, import.module(), import.version());
    }
  }
  manifest.set_has_unrecorded_imports(!record.has_imports());
  if (!record.has_imports() && !is_newest) guess_imports(record, manifest);
  return manifest;
}

// The record itself, or the seal of the Cabal package that has inherited it from a plain folder.
const ModuleRecord& Manifests::heir_of(const ModuleRecord& newest) {
  const ModuleRecord* packaged = last_packaged(name_of(&newest), UINT64_MAX);
  if (packaged == nullptr || !packaged->cabal().name().empty()) return newest;
  const ModuleRecord* seal = seal_with(*packaged, UINT64_MAX);
  return seal != nullptr && std::ranges::count(draft_of(*seal, true).modules, &newest) > 0 ? *seal : newest;
}

packages::Answers::Answer& Manifests::answer(const packages::Questions::Question& question,
                                             packages::Answers& answers) {
  packages::Answers::Answer& answer = *answers.add_answers();
  const bool is_newest = question.version() == 0;
  for (const std::string& name : question.name().starts_with('/')
                                     ? records_.seals_ending_with(question.name())
                                     : std::vector{question.name()}) {
    std::vector<Record> versions = records_.written_versions(name);
    std::erase_if(versions,
                  [&](const Record& one) { return !is_newest && one.rank() != question.version(); });
    const std::optional<Record> found = records_.first_published(versions);
    if (!found) continue;
    const ModuleRecord& record = is_newest ? heir_of(load(name, found->rank())) : load(name, found->rank());
    const std::tuple push(is_whole(record) ? record.package() : name_of(&record), number_of(&record),
                          is_newest);
    if (!places_of_pushes_.contains(push)) {
      packages::Manifest manifest = manifest_of(record, is_newest);
      const auto [place, is_new] =
          places_by_bytes_.try_emplace(manifest.SerializeAsString(), answers.manifests_size());
      if (is_new) *answers.add_manifests() = std::move(manifest);
      places_of_pushes_[push] = place->second;
    }
    answer.add_manifests(places_of_pushes_.at(push));
  }
  return answer;
}

}  // namespace lazuli::store
