#include "model/scenario/read_background.hh"

#include "model/scenario/read_lead.hh"
#include "model/scenario/read_slack.hh"
#include "model/scenario/reading.hh"
#include "model/scenario/talking_pairs.hh"

namespace skein {

void read_background(Reading& reading) {
  if (!reading.top.has("background")) return;
  Section& section = reading.top.table("background", {"sample", "lead", "hot", "pairs", "slack", "cuts"});
  Background& background = reading.scenario.background;
  background.sample = section.number("sample", Background::kLeastSample, 1, 1);
  read_lead(section, background);
  // A file may have `hot` and `pairs` ready for a sample or a lead that only some of its runs are given.
  if (section.has("lead") || section.has("hot")) background.hot = section.quantity("hot", kShares, "80 %");
  if (section.has("pairs")) {
    read_talking_pairs(reading, section);
  } else if (background.sample < 1 && reading.scenario.waivers.follows(Rule::kLikelyPairs)) {
    if (reading.has_real_packets) {
      reading.scenario.talking_pairs = likely_pairs(reading.scenario);
    } else if (!likely_pairs(reading.scenario).empty()) {
      section.resolve("pairs", "[]");
    }
  }
  read_slack(reading, section);
}

}  // namespace skein
