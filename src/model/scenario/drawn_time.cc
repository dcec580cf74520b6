#include "model/scenario/drawn_time.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/random.hh"

namespace skein {

DrawnTime read_drawn_time(Section& section, std::string_view key, const Range& range, uint64_t draw_key) {
  if (!section.is_list(key)) {
    const Nanos time = section.time(key, range, "0 s");
    return {time, time};
  }
  const auto [least, most] = section.interval(key, range);
  const double drawn_ns = least + (most - least) * Random(draw_key).uniform();
  const std::string drawn = fmt::format("{} ms", std::llround(drawn_ns / 1e6));
  section.resolve(key, toml_string(drawn));
  const Nanos time{std::llround(parse_quantity(drawn).value().value)};
  return {time, std::max(time, Nanos{std::llround(most)})};
}

}  // namespace skein
