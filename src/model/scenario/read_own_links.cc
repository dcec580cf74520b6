#include <fmt/format.h>

#include "base/errors.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/link_settings.hh"
#include "model/scenario/link_table.hh"
#include "model/scenario/reading.hh"

namespace skein {
namespace {

void scale_rates(LinkTable& table, double scale, Scenario& scenario) {
  const BucketSpec& usual = scenario.isl;
  const auto bytes = static_cast<double>(
      std::max(usual.queue.unit == QueueLimit::Unit::kBytes ? usual.queue.amount : 0, usual.burst_bytes));
  const double most_bps = parse_quantity(kLinkRates.most).value().value;
  OwnLinks& own = scenario.own_links;
  for (LinkTable::Row& row : table.rows) {
    if (row.rate_bps == 0) continue;
    row.rate_bps *= scale;
    if (row.rate_bps < kMinLinkRateBps || row.rate_bps > most_bps) {
      throw InputError(fmt::format("{}:{}: scaled by {}, this rate is not from {} to {}", table.file,
                                   row.line, scale, kLinkRates.least, kLinkRates.most));
    }
    if (8 * bytes > row.rate_bps * kMaxQueueSeconds) {
      throw InputError(
          fmt::format("{}:{}: at this rate isl.queue or isl.burst would last over {} s; give the queue as a "
                      "time, or lower it",
                      table.file, row.line, kMaxQueueSeconds));
    }
    own.least_rate_bps = own.most_rate_bps == 0 ? row.rate_bps : std::min(own.least_rate_bps, row.rate_bps);
    own.most_rate_bps = std::max(own.most_rate_bps, row.rate_bps);
  }
}

}  // namespace

bool names_link_table(Section& shell) {
  return shell.text("isl", "grid").find_first_of("./") != std::string::npos;
}

void read_link_table(Reading& reading, Section& section, std::string_view key,
                     std::span<const ShellSpec> shells) {
  const std::vector<std::string> numbered = numbered_satellites(shells, reading.scenario.time.orbit_time({}));
  reading.link_tables.push_back(
      reading.read_file(section, key, [&](InputFile& file) { return parse_link_table(file, numbered); }));
}

void read_own_links(Reading& reading, Section& isl) {
  Scenario& scenario = reading.scenario;
  // A calendar remembers what went down for longer than the longest of these.
  if (isl.has("setup")) scenario.own_links.setup = isl.time("setup", {Dimension::kTime, "0 s", "2 min"});
  if (isl.has("grid") && !isl.flag("grid", true)) {
    for (ShellSpec& shell : scenario.shells) shell.has_isl = false;
  }
  if (isl.has("links")) read_link_table(reading, isl, "links", scenario.shells);
  const double scale = read_rate_scale(isl, reading.link_tables.empty() ? 1 : reading.scale);
  for (LinkTable& table : reading.link_tables) {
    scale_rates(table, scale, scenario);
    scenario.own_links.tables.push_back(std::make_shared<const LinkTable>(std::move(table)));
  }
}

}  // namespace skein
