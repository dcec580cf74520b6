#include "model/scenario/read_background.hh"

#include "model/scenario/read_lead.hh"
#include "model/scenario/read_slack.hh"
#include "model/scenario/reading.hh"

namespace skein {

void read_background(Reading& reading) {
  if (!reading.top.has("background")) return;
  Section& section = reading.top.table("background", {"sample", "lead", "hot", "pairs", "slack", "cuts"});
  Background& background = reading.scenario.background;
  background.sample = section.number("sample", Background::kLeastSample, 1, 1);
  read_lead(section, background);
  read_talking_pairs(reading, section);
  read_slack(reading, section);
}

}  // namespace skein
