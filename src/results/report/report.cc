#include "results/report/report.hh"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/files.hh"
#include "results/report/page.hh"
#include "results/report/report_data.hh"

namespace skein {
namespace {

std::string digest_line(std::string_view page) {
  return fmt::format("<!-- skein {:016x} -->\n", XXH3_64bits(page.data(), page.size()));
}

}  // namespace

void add_report(const std::filesystem::path& folder) {
  write_file(folder / "report.html", report_page(folder));
}

std::string report_page(const std::filesystem::path& folder) {
  const nlohmann::json data = report_data(folder);
  const nlohmann::json& summary = data["summary"];
  const auto text = [](const nlohmann::json& value) { return html_text(value.get<std::string>()); };
  const std::string name = text(summary.at("name"));
  std::string reasons;
  for (const nlohmann::json& reason : summary.at("reasons")) reasons += "<li>" + text(reason) + "</li>";
  const std::string page =
      fill_page(web_assets().at("report.html"), {{"name", name.empty() ? text(summary.at("run")) : name},
                                                 {"verdict", text(summary.at("verdict"))},
                                                 {"reasons", reasons},
                                                 {"data", script_json(data)}});
  return page + digest_line(page);
}

bool is_unchanged_report(std::string_view page) {
  const size_t line = digest_line({}).size();
  return page.size() >= line && page.ends_with(digest_line(page.substr(0, page.size() - line)));
}

}  // namespace skein
