#include "model/scenario/units.hh"

#include <fmt/format.h>

#include <map>

#include "base/text.hh"

namespace skein {
namespace {

using Units = std::map<std::string, Quantity, std::less<>>;

Units make_units() {
  Units units;
  const auto add = [&](Dimension dimension, double factor, std::initializer_list<std::string> names) {
    for (const std::string& name : names) units[name] = {factor, dimension};
  };
  add(Dimension::kTime, 1, {"ns"});
  add(Dimension::kTime, 1e3, {"us", "\u00b5s", "\u03bcs"});
  add(Dimension::kTime, 1e6, {"ms"});
  add(Dimension::kTime, 1e9, {"s", "sec", "second", "seconds"});
  add(Dimension::kTime, 60e9, {"min", "minute", "minutes"});
  add(Dimension::kTime, 3600e9, {"h", "hour", "hours"});
  add(Dimension::kTime, 86400e9, {"d", "day", "days"});
  add(Dimension::kPackets, 1, {"packet", "packets"});
  add(Dimension::kLength, 1, {"m"});
  add(Dimension::kLength, 1e3, {"km"});
  add(Dimension::kLength, 0.3048, {"ft", "feet"});
  add(Dimension::kAngle, 1, {"deg", "degree", "degrees", "\u00b0"});
  add(Dimension::kFraction, 1e-2, {"%"});
  add(Dimension::kRainfall, 1, {"mm/h", "mm/hr"});
  add(Dimension::kSize, 1, {"byte", "bytes"});
  const std::map<std::string, double> prefixes{{"", 1},        {"k", 1e3},     {"K", 1e3},
                                               {"M", 1e6},     {"G", 1e9},     {"T", 1e12},
                                               {"Ki", 0x1p10}, {"Mi", 0x1p20}, {"Gi", 0x1p30}};
  for (const auto& [prefix, factor] : prefixes) {
    add(Dimension::kSize, factor, {prefix + "B"});
    add(Dimension::kRate, factor, {prefix + "bit/s", prefix + "bps", prefix + "b/s"});
    add(Dimension::kRate, 8 * factor, {prefix + "B/s", prefix + "Bps"});
  }
  return units;
}

}  // namespace

std::optional<Quantity> parse_quantity(std::string_view text) {
  static const Units units = make_units();
  text = trimmed(text);
  const size_t unit_start = text.find_last_of(".0123456789") + 1;
  const std::optional<double> number = parse_number(text.substr(0, unit_start));
  const auto unit = units.find(trimmed(text.substr(unit_start)));
  if (!number || unit == units.end()) return std::nullopt;
  return Quantity{*number * unit->second.value, unit->second.dimension};
}

std::string_view how_to_write(Dimension dimension) {
  switch (dimension) {
    case Dimension::kTime:
      return R"(a time like "20 ms" (ns, us, ms, s, min, h, d))";
    case Dimension::kRate:
      return R"(a rate like "220 Mbit/s" (bit/s, bps or B/s, after k, M, G or T))";
    case Dimension::kSize:
      return R"(a size like "1500 B" or "1.5 MB" (B, kB, MB, GB, KiB, MiB, GiB))";
    case Dimension::kPackets:
      return R"(a count like "1000 packets")";
    case Dimension::kLength:
      return R"(a length like "550 km" (m, km, ft))";
    case Dimension::kAngle:
      return R"(an angle like 53.2 or "53.2 deg")";
    case Dimension::kRainfall:
      return R"(a rainfall like "5 mm/h")";
    case Dimension::kFraction:
      return R"(a share like "0.5 %" or 0.005)";
  }
  return {};
}

std::string format_rate(double rate_bps) {
  const double megabits = rate_bps / 1e6;
  return megabits * 1e6 == rate_bps ? fmt::format("{} Mbit/s", megabits) : fmt::format("{} bit/s", rate_bps);
}

}  // namespace skein
