#pragma once

namespace skein {

// [background]: the settings that give up exactness of the synthetic load for speed. Each is off by default,
// and docs/background.md says what it gives up. A run's header and summary have them too.
struct Background {
  static constexpr double kLeastSample = 0.001;

  // The share of the open-loop packets that is born, which lets a small machine carry any load at true link
  // rates. It is 1 because those packets come in lumps. Lower it if a run does not fit: journal/a-sample.md.
  double sample = 1;

  bool is_exact() const { return *this == Background{}; }
  bool operator==(const Background&) const = default;
};

}  // namespace skein
