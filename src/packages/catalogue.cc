#include "packages/catalogue.h"

#include <algorithm>

#include "packages/library_names.h"

namespace lazuli::packages {

void Catalogue::learn(Answers answers) {
  const auto is_sound = [&](const Answers::Answer& answer) {
    return std::ranges::all_of(
        answer.manifests(), [&](uint32_t index) { return std::cmp_less(index, answers.manifests_size()); });
  };
  if (answers.answers_size() != questions_.questions_size() || answers.user().empty() ||
      !std::ranges::all_of(answers.answers(), is_sound))
    throw Error("a replica's list of pushes is malformed");
  answers_ = std::move(answers);
}

void Catalogue::foresee(const std::string& name, uint64_t version) {
  if (!places_.try_emplace({name, version}, questions_.questions_size()).second) return;
  Questions::Question& question = *questions_.add_questions();
  question.set_name(name);
  question.set_version(version);
}

const Answers::Answer& Catalogue::answer(const std::string& name, uint64_t version) {
  foresee(name, version);
  const int place = places_.at({name, version});
  if (place >= answers_.answers_size()) throw Unanswered();
  return answers_.answers(place);
}

const Manifest* Catalogue::push_of(const std::string& name, uint64_t version) {
  const auto& found = answer(name, version).manifests();
  return found.empty() ? nullptr : &answers_.manifests(static_cast<int>(found[0]));
}

std::vector<const Manifest*> Catalogue::namesakes(const std::string& package) {
  std::vector<const Manifest*> pushes;
  for (const uint32_t index : answer(seal_of("", package), 0).manifests())
    pushes.push_back(&answers_.manifests(static_cast<int>(index)));
  return pushes;
}

bool Catalogue::is_in_library(const std::string& module) {
  return was_always_in_library(module) || answer(module, 0).is_in_library();
}

const std::string& Catalogue::user() {
  if (answers_.user().empty()) throw Unanswered();
  return answers_.user();
}

}  // namespace lazuli::packages
