#include "simulation/hint_trial.h"

#include <fmt/format.h>

#include <random>

namespace lazuli::simulation {
namespace {

std::vector<Switch*> random_hints;

}  // namespace

HintTrial::HintTrial(Kind kind, uint64_t seed) {
  const std::vector<Switch*> hints = Hint::all();
  for (Switch* hint : hints) before_.emplace_back(hint, hint->setting());
  if (kind == Kind::kRandom) {
    random_hints = hints;
    description_ = " Hints were random.";
  } else if (kind == Kind::kEach) {
    // Each round begins one further on, so that a hint meets other programs.
    const uint64_t turns = 2 * hints.size();
    const uint64_t turn = (seed + seed / turns) % turns;
    const bool is_forced = turn % 2 == 1;
    hints[turn / 2]->set(is_forced ? Switch::Setting::kOn : Switch::Setting::kOff);
    description_ = fmt::format(" LAZULI_SWITCHES={}{}", is_forced ? '+' : '-', hints[turn / 2]->name());
  }
}

HintTrial::~HintTrial() {
  random_hints.clear();
  for (const auto& [hint, setting] : before_) hint->set(setting);
}

void HintTrial::turn_to(uint64_t node_seed) {
  std::minstd_rand random(node_seed * 0x9e3779b97f4a7c15 >> 32);
  for (Switch* hint : random_hints) hint->set(static_cast<Switch::Setting>(random() % 3));
}

}  // namespace lazuli::simulation
