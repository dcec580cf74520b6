#include "tools/sweep/sweep_report.hh"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "results/report/page.hh"
#include "tools/sweep/judging_report.hh"
#include "tools/sweep/measure_notes.hh"

namespace skein {
namespace {

// The tables have the rest.
constexpr size_t kMostPairsShown = 12, kMostAppMeasuresShown = 100;
constexpr size_t kPairsUnfolded = 2, kMostMeasuresUnfolded = 12;

std::string link_to(const RunFigures& run, std::string_view content) {
  const auto folder = run.cells.find("folder");
  if (folder == run.cells.end()) return std::string(content);
  return fmt::format(R"(<a href="{}/report.html">{}</a>)", html_text(folder->second), content);
}

std::string difference_text(std::span<const double> differences) {
  if (differences.empty()) return "";
  const Estimate estimate(differences);
  return fmt::format("<{0}>{1}{2}</{0}>", estimate.leaves_out_zero() ? "b" : "span",
                     estimate.mean > 0 ? "+" : "", estimate.text());
}

// It holds every run and interval of a measure. That of a throughput starts at 0 or below.
struct Scale {
  double least = INFINITY, most = -INFINITY;

  explicit Scale(const ComparedMeasure& compared) {
    if (compared.measure->kind == Measure::Kind::kThroughput) least = 0;
    for (const auto& [arm, sample] : compared.arms) {
      const Estimate estimate(sample.values);
      const auto [lowest, highest] = std::ranges::minmax(sample.values);
      least = std::min({least, lowest, estimate.mean - estimate.margin.value_or(0)});
      most = std::max({most, highest, estimate.mean + estimate.margin.value_or(0)});
    }
  }

  double x(double value) const { return most > least ? 10 + 380 * (value - least) / (most - least) : 200; }
};

// A dot for each run that would not hide another, and over them the mean with its interval.
std::string picture(const ArmSample& sample, const Arm& arm, const Scale& scale) {
  std::string dots;
  std::set<long> taken;
  for (size_t at = 0; at < sample.seeds.size(); ++at) {
    const long x = std::lround(scale.x(sample.values[at]));
    if (!taken.insert(x).second) continue;
    dots += link_to(*arm.runs.at(sample.seeds[at]),
                    fmt::format(R"(<circle cx="{}" cy="10" r="3"><title>seed {}: {}</title></circle>)", x,
                                sample.seeds[at], significant(sample.values[at], 4)));
  }
  const Estimate estimate(sample.values);
  const double margin = estimate.margin.value_or(0);
  return fmt::format(R"(<svg width="400" height="20" viewBox="0 0 400 20">{})"
                     R"(<path d="M{:.1f},6v8m0,-4H{:.1f}m0,-4v8M{:.1f},2v16"/></svg>)",
                     dots, scale.x(estimate.mean - margin), scale.x(estimate.mean + margin),
                     scale.x(estimate.mean));
}

bool is_constant(const ComparedMeasure& compared, std::span<const Arm> arms) {
  const Scale scale(compared);
  size_t without_value = 0;
  for (const Arm& arm : arms) without_value += arm.runs.size();
  for (const auto& [arm, sample] : compared.arms) without_value -= sample.values.size();
  const bool is_alone = compared.arms.size() == 1 && compared.arms.begin()->second.values.size() == 1;
  return scale.least == scale.most && without_value == 0 && !is_alone;
}

class SweepPage {
 public:
  SweepPage(const SweepPlan& plan, std::span<const Arm> arms) : arms_(arms) {
    std::vector<std::string> keys;
    for (const GridAxis& axis : plan.axes()) keys.push_back(html_text(axis.key));
    keys_ = fmt::to_string(fmt::join(keys, ", "));
  }

  std::string subjects(std::span<const ComparedSubject> subjects) {
    std::string html;
    for (const ComparedSubject& each : subjects) html += subject(each);
    if (not_shown_ > 0)
      html += fmt::format(R"(<p class="note">{} more measures are in sweep-means.csv.</p>)", not_shown_);
    return html;
  }

  static std::string describe_backgrounds(const Arm& arm) {
    std::string settings;
    double delay_ns = 0, loss = 0;
    for (const auto& [seed, run] : arm.all_runs) {
      const std::optional<double> off_ns = run->number("exact_check.most_delay_off_ns");
      if (!off_ns) continue;
      settings = run->cell("background");
      delay_ns = std::max(delay_ns, *off_ns);
      loss = std::max(loss, run->number("exact_check.most_loss_off").value_or(0));
    }
    if (settings.empty()) return "";
    return fmt::format("with {}, pairs were up to {:.2f} ms and {:.2f} points off the exact model", settings,
                       delay_ns / 1e6, 100 * loss);
  }

  // An arm that lost more runs than another may have lost its hardest ones.
  std::string verdicts() const {
    std::string rows;
    for (const Arm& arm : arms_) {
      std::vector<std::string> verdicts, links;
      for (const auto& [outcome, count] : arm.outcomes)
        verdicts.push_back(fmt::format("{} {}", count, outcome));
      for (const auto& [seed, run] : arm.all_runs) links.push_back(link_to(*run, fmt::to_string(seed)));
      if (std::string text = describe_backgrounds(arm); !text.empty()) verdicts.push_back(std::move(text));
      rows += fmt::format("<tr><td>{}<td>{}<td>{}<td>{}\n", html_text(arm.name), fmt::join(links, " "),
                          html_text(fmt::to_string(fmt::join(verdicts, "; "))),
                          html_text(fmt::to_string(fmt::join(arm.left_out, ", "))));
    }
    return fmt::format(
        R"(<section id="runs"><h2>Runs</h2><table><thead><tr><th>{}<th>report, by seed<th>verdicts)"
        "<th>left out<tbody>\n{}</table></section>\n",
        keys_, rows);
  }

 private:
  std::string subject(const ComparedSubject& subject) {
    const Measure& first = *subject.front().measure;
    const bool is_pair = first.kind == Measure::Kind::kThroughput;
    if (is_pair && ++pairs_ > kMostPairsShown && first.subject != kAllPairs) {
      not_shown_ += subject.size();
      return "";
    }
    // An application's settings, which it may print beside its results, go last.
    std::vector<const ComparedMeasure*> measures;
    for (const ComparedMeasure& compared : subject) measures.push_back(&compared);
    if (first.is_of_app()) {
      if (app_measures_ < kMostAppMeasuresShown)
        std::stable_partition(measures.begin(), measures.end(), [&](const auto* each) {
          return each->measure->kind == Measure::Kind::kNamed || !is_constant(*each, arms_);
        });
      measures.resize(
          std::min({measures.size(), kMostAppMeasuresShown - app_measures_, kMostAppMeasuresShown / 2}));
      app_measures_ += measures.size();
      not_shown_ += subject.size() - measures.size();
    }
    if (measures.empty()) return "";
    std::string sections;
    for (const ComparedMeasure* compared : measures) {
      const bool needs_throughput = is_pair && compared->measure->kind == Measure::Kind::kQuality;
      sections += section(*compared, needs_throughput ? &subject.front() : nullptr);
    }
    const bool is_open = is_pair ? pairs_ <= kPairsUnfolded : measures.size() <= kMostMeasuresUnfolded;
    return fmt::format("<details{}><summary><h2>{}</h2></summary>\n{}</details>\n", is_open ? " open" : "",
                       html_text(first.subject), sections);
  }

  // An arm that sends less fills queues less, so its delay and loss are never shown without its throughput.
  std::string section(const ComparedMeasure& compared, const ComparedMeasure* throughput) const {
    const Scale scale(compared);
    std::string rows;
    for (size_t at = 0; at < arms_.size(); ++at) {
      const auto found = compared.arms.find(at);
      const size_t count = found == compared.arms.end() ? 0 : found->second.values.size();
      rows += fmt::format("<tr><td>{}", html_text(arms_[at].name));
      rows += count == arms_[at].all_runs.size()
                  ? fmt::format("<td>{}", count)
                  : fmt::format(R"(<td class="bad">{} of {})", count, arms_[at].all_runs.size());
      if (count == 0) {
        rows += "<td colspan=\"4\">\n";
        continue;
      }
      const ArmSample& sample = found->second;
      rows += fmt::format("<td>{}<td>{}<td>{}<td>{}\n", Estimate(sample.values).text(),
                          difference_text(sample.differences), throughput ? rate_text(*throughput, at) : "",
                          picture(sample, arms_[at], scale));
    }
    const Measure& measure = *compared.measure;
    return fmt::format(
        "<section><h3>{} <span>{}</span></h3><table><thead><tr><th>{}<th>runs<th>mean<th>less {}<th>{}"
        "<th class=\"scale\"><span>{}</span>{}<tbody>\n{}</table></section>\n",
        html_text(measure.name), measure.unit.empty() ? "" : fmt::format("({})", html_text(measure.unit)),
        keys_, html_text(arms_.front().name), throughput ? "while carrying" : "", significant(scale.least, 4),
        significant(scale.most, 4), rows);
  }

  static std::string rate_text(const ComparedMeasure& throughput, size_t arm) {
    return fmt::format("{} {}", significant(Estimate(throughput.arms.at(arm).values).mean, 3),
                       throughput.measure->unit);
  }

  std::span<const Arm> arms_;
  std::string keys_;
  size_t pairs_ = 0, app_measures_ = 0, not_shown_ = 0;
};

std::vector<std::string> reasons_for_leaving_out(std::span<const Arm> arms) {
  std::vector<std::string> notes;
  for (const Arm& arm : arms) {
    for (const auto& [seed, run] : arm.all_runs) {
      const auto reasons = run->cells.find("reasons");
      if (run->counts() || reasons == run->cells.end() || reasons->second.empty()) continue;
      notes.push_back(fmt::format("{}: seed {} does not count: {}", arm.name, seed, reasons->second));
    }
  }
  return notes;
}

std::string unread_notes(std::span<const std::string> notes) {
  constexpr size_t kMostUnfolded = 20, kMostNotes = 1000;
  std::string html;
  for (size_t at = 0; at < std::min(notes.size(), kMostNotes); ++at) {
    if (at == kMostUnfolded) html += fmt::format("<details><summary>{} more</summary>", notes.size() - at);
    html += fmt::format(R"(<p class="note bad">{}</p>)", html_text(notes[at]));
  }
  return notes.size() > kMostUnfolded ? html + "</details>" : html;
}

// A file at a time, as far as the page has room.
std::string unsure_section(std::span<const UnsureNumber* const> numbers) {
  constexpr size_t kMostListed = 2000;
  if (numbers.empty()) return "";
  std::string html =
      R"(<section id="unsure"><h2>Numbers with no mean</h2><p class="note">Their means would be )"
      "guesses. If each row is a sample, add the line to the application in the scenario, and give the same "
      "command "
      "again: no run is repeated. Several entries go in one list. <code>skip</code> leaves out rows, such as "
      "a "
      "total, and <code>failure</code> names what keeps a run from counting.</p>\n";
  for (auto begin = numbers.begin(); begin != numbers.end();) {
    if (std::cmp_greater(begin - numbers.begin(), kMostListed))
      return html +
             fmt::format(R"(<p class="note">{} more are not listed.</p></section>)", numbers.end() - begin);
    const std::string& file = (*begin)->file;
    const auto end =
        std::find_if(begin, numbers.end(), [&](const UnsureNumber* each) { return each->file != file; });
    html += fmt::format(
        "<details{}><summary>{}</summary><table><thead><tr><th>number<th>why<th>line to add<tbody>\n",
        std::cmp_less_equal(end - begin, kMostMeasuresUnfolded) ? " open" : "", html_text(file));
    for (; begin != end; ++begin) {
      html += fmt::format("<tr><td>{}<td>{}<td><code>{}</code>\n", html_text((*begin)->name),
                          html_text((*begin)->doubt), html_text((*begin)->line));
    }
    html += "</table></details>\n";
  }
  return html + "</section>\n";
}

}  // namespace

std::string sweep_report(const SweepPlan& plan, std::span<const RunFigures> figures,
                         std::span<const Arm> arms, std::span<const ComparedSubject> subjects,
                         std::span<const Attempts> attempts, std::span<const CheckOutcome> checks) {
  SweepPage page(plan, arms);
  const std::vector<const UnsureNumber*> numbers = unsure_numbers(figures);
  const std::string unsure = unsure_section(numbers);
  const std::string pointer =
      numbers.empty() ? ""
                      : fmt::format(R"(<p class="note"><a href="#unsure">Numbers with no mean</a>: {}.</p>)",
                                    numbers.size());
  const auto valid = std::ranges::count_if(figures, &RunFigures::counts);
  return fill_page(
      web_assets().at("sweep.html"),
      {{"state", valid == std::ssize(figures) && std::ranges::all_of(checks, &CheckOutcome::passed) ? "valid"
                                                                                                    : "late"},
       {"name", html_text(plan.name())},
       {"origin", html_text(plan.origin())},
       {"valid", fmt::to_string(valid)},
       {"runs", fmt::to_string(figures.size())},
       {"unread", judging_notes(figures, attempts, checks) + unread_notes(reasons_for_leaving_out(arms)) +
                      unread_notes(notes_on_runs(figures)) + unread_notes(notes_on_measures(figures)) +
                      pointer},
       {"sections", page.verdicts() + page.subjects(subjects) + checks_section(arms, checks) +
                        attempts_section(plan, attempts) + unsure}});
}

}  // namespace skein
