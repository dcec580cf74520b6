#include "model/scenario/read_study.hh"

#include <fmt/format.h>

#include "base/text.hh"

namespace skein {
namespace {

constexpr size_t kMostChecks = 1000;

std::optional<MeasureCheck::Limit> read_limit(Section& section, std::string_view key) {
  constexpr double kLargest = 1e300;
  if (!section.has(key)) return std::nullopt;
  if (section.is_number(key)) return MeasureCheck::Limit{section.number(key, -kLargest, kLargest)};
  const std::string written = section.text(key);
  const std::string_view text = trimmed(written);
  const size_t end = std::min(text.find(' '), text.find_last_of("0123456789") + 1);
  const std::optional<double> number = parse_number(text.substr(0, end));
  if (!number)
    section.refuse(key,
                   excerpt(text) + R"( will not do; write a number with the measure's unit, like "80 ms")");
  return MeasureCheck::Limit{*number, std::string{trimmed(text.substr(end))}};
}

// "a -> b" is easier to type. An arrow after a slash is part of a file's name.
std::string with_plain_arrow(std::string_view subject) {
  for (const std::string_view arrow : {"->", "→"}) {
    const size_t at = subject.substr(0, subject.find('/')).find(arrow);
    if (at == subject.npos) continue;
    return fmt::format("{}{}{}", trimmed(subject.substr(0, at)), kPairArrow,
                       trimmed(subject.substr(at + arrow.size())));
  }
  return std::string{subject};
}

MeasureCheck read_check(Section& section) {
  MeasureCheck check{.where = section.origin("subject"),
                     .subject = with_plain_arrow(section.text("subject")),
                     .measure = section.text("measure"),
                     .of = static_cast<MeasureCheck::Of>(section.choice("of", {"run", "mean", "difference"})),
                     .min = read_limit(section, "min"),
                     .max = read_limit(section, "max")};
  if (!check.min && !check.max) section.refuse("max", "a check needs a limit; give min, max or both");
  return check;
}

}  // namespace

void read_study(Reading& reading) {
  Section& top = reading.top;
  Study& study = reading.scenario.study;
  top.forbid({"arms"}, "only the scenario's own file can give arms; choose among them with --arm");
  if (top.has("tolerance")) {
    Section& section = top.table("tolerance", {"error", "share"});
    study.tolerance = {section.time("error", kDelays), section.quantity("share", kShares, "0.1 %")};
  }
  for (Section* section : top.tables("checks", {"subject", "measure", "of", "min", "max"}, kMostChecks))
    study.checks.push_back(read_check(*section));
}

}  // namespace skein
