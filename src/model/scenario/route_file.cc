#include "model/scenario/route_file.hh"

#include <fmt/format.h>

#include <charconv>
#include <limits>
#include <map>
#include <unordered_map>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/inputs.hh"
#include "model/scenario/suggest.hh"
#include "model/scenario/timed_table.hh"

namespace skein {
namespace {

constexpr std::string_view kStatePrefix = "fstate_", kStateSuffix = ".txt";
constexpr Range kAnyNumber{Dimension::kFraction, "-1e99 %", "1e99 %"};

template <typename Number>
std::optional<Number> whole_text_as(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional{number} : std::nullopt;
}

std::optional<Nanos> time_of_state(std::string_view file_name) {
  if (!file_name.starts_with(kStatePrefix) || !file_name.ends_with(kStateSuffix)) return std::nullopt;
  file_name.remove_suffix(kStateSuffix.size());
  const auto ns = whole_text_as<int64_t>(file_name.substr(kStatePrefix.size()));
  return ns && *ns >= 0 && Nanos{*ns} < std::chrono::days{365} ? std::optional{Nanos{*ns}} : std::nullopt;
}

// Each file has only what has changed, so one that is passed over would leave wrong routes from then on.
void check_state_name(const std::filesystem::path& file) {
  const std::string name = file.filename().string();
  const std::string proper =
      name.substr(0, name.find_first_not_of("0123456789", kStatePrefix.size())).append(kStateSuffix);
  std::error_code unknown;
  if (time_of_state(proper) && !exists(file.parent_path() / proper, unknown))
    throw InputError(fmt::format("{} would be left out; unpack it or rename it as {}, or remove it",
                                 file.string(), proper));
}

// Its last two numbers are interfaces, which follow from the nodes.
std::optional<std::array<uint32_t, 3>> nodes_of_state(std::string_view line) {
  if (std::ranges::count(line, ',') != 4) return std::nullopt;
  std::array<uint32_t, 3> nodes{};
  for (size_t field = 0; field < 5; ++field) {
    const size_t comma = line.find(',');
    const auto number = whole_text_as<int32_t>(trimmed(line.substr(0, comma)));
    if (!number || *number < (field < 2 ? 0 : -1)) return std::nullopt;
    if (field < nodes.size()) nodes[field] = static_cast<uint32_t>(*number);
    line.remove_prefix(comma + 1);
  }
  return nodes;
}

RouteFile read_forwarding_state(const InputFile& file) {
  const std::filesystem::path path = file.name;
  RouteFile read{(time_of_state(path.filename().string()) ? path.parent_path() : path).string(), true};
  RouteFile::Row row;
  for (std::string_view rest = file.bytes; !rest.empty();) {
    const std::string_view line = trimmed(take_line(rest));
    ++row.line;
    if (const std::optional<Nanos> time = time_of_state(line); time && *time >= row.time) {
      read.steps.push_back(*time);
      row = {.time = *time, .value = 1};
    } else if (const auto nodes = nodes_of_state(line)) {
      row.nodes = *nodes;
      read.rows.push_back(row);
    } else if (!line.empty()) {
      throw InputError(fmt::format("{}: {} is not five whole numbers, like 301,992,340,3,5", read.origin(row),
                                   excerpt(line)));
    }
  }
  return read;
}

float checked_weight(std::optional<double> weight, std::string_view text) {
  if (weight && *weight >= 0.001 && *weight <= 1e6) return static_cast<float>(*weight);
  throw InputError(fmt::format(
      "the weight {} will not do; write a number from 0.001 to 1000000, inf to close the link, or nothing "
      "for its usual weight",
      excerpt(text)));
}

float checked_share(std::optional<double> share, std::string_view text) {
  if (share && *share >= 0 && *share <= 1e15) return static_cast<float>(*share);
  throw InputError(fmt::format("the share {} will not do; write a number from 0 to 1e15", excerpt(text)));
}

// The last of the columns has the value, and the others have names.
RouteFile read_route_table(InputFile& file, std::vector<TimedTable::Column> columns,
                           float (*from_text)(std::string_view),
                           float (*checked)(std::optional<double>, std::string_view)) {
  const size_t last = columns.size() - 1;
  TimedTable table{file, std::move(columns), {}};
  for (size_t column = 0; column <= last; ++column) {
    if (table.has(column)) table.count_as_used(table.heading(column));
  }
  RouteFile read{file.name};
  std::unordered_map<std::string, uint32_t> positions;
  while (table.next()) {
    RouteFile::Row row{table.time(), static_cast<uint32_t>(table.line())};
    for (size_t column = 0; column < last; ++column) {
      const auto [entry, is_new] = positions.try_emplace(std::string{table.text(column)}, positions.size());
      if (is_new) read.names.push_back(entry->first);
      row.nodes.at(column) = entry->second;
    }
    const std::string_view text = table.text(last);
    const std::optional<double> number =
        std::ranges::any_of(text, is_digit) ? table.value(last) : std::nullopt;
    try {
      row.value = number ? checked(number, text) : from_text(text);
    } catch (const InputError& error) {
      table.fail(error.what());
    }
    read.rows.push_back(row);
  }
  if (const std::optional<DateSpan> dates = table.dates()) {
    read.first_date = dates->first;
  } else if (table.counts_from_first_row()) {
    file.reject(Flaw::kRoutesOfAnotherTime,
                "its times are neither dates nor within a run; count them from the run's start");
  }
  return read;
}

}  // namespace

std::string state_file_name(Nanos time) {
  return fmt::format("{}{}{}", kStatePrefix, time.count(), kStateSuffix);
}

std::string RouteFile::origin(const Row& row) const {
  const std::filesystem::path path{name};
  return fmt::format("{}:{}", (is_hypatias ? path / state_file_name(row.time) : path).string(), row.line);
}

float weight_from(std::string_view text) {
  if (text.empty()) return 0;
  if (const std::string word = lower_case(text); word == "inf" || word == "infinity")
    return std::numeric_limits<float>::infinity();
  return checked_weight(parse_number(text), text);
}

float share_from(std::string_view text) { return text.empty() ? 1 : checked_share(parse_number(text), text); }

RouteFile read_weights_file(InputFile& file) {
  return read_route_table(
      file, {{{"from"}, kAnyNumber, true}, {{"to"}, kAnyNumber, true}, {{"weight"}, kAnyNumber, true}},
      weight_from, checked_weight);
}

RouteFile read_next_hops_file(InputFile& file) {
  if (std::string_view rest = file.bytes; time_of_state(take_line(rest))) return read_forwarding_state(file);
  return read_route_table(file,
                          {{{"node"}, kAnyNumber, true},
                           {{"destination"}, kAnyNumber, true},
                           {{"next", "next_hop"}, kAnyNumber, true},
                           {.names = {"share"}, .range = kAnyNumber, .is_spare = true}},
                          share_from, checked_share);
}

std::optional<std::string> join_forwarding_state(const std::filesystem::path& path, size_t most_bytes) {
  std::map<Nanos, std::filesystem::path> files;
  const auto add = [&](const std::filesystem::path& file) {
    const std::optional<Nanos> time = time_of_state(file.filename().string());
    if (time && !files.emplace(*time, file).second)
      throw InputError(
          fmt::format("{} and {} have one time; remove one", files[*time].string(), file.string()));
  };
  std::error_code error;
  if (is_directory(path, error)) {
    for (const auto& entry : std::filesystem::directory_iterator{path, error}) {
      add(entry.path());
      check_state_name(entry.path());
    }
    if (files.empty()) {
      throw InputError(
          fmt::format("the folder {} has no file like fstate_0.txt; name a table, or one of "
                      "Hypatia's dynamic_state folders",
                      path.string()));
    }
  } else {
    add(path);
    if (files.empty()) return std::nullopt;
  }
  std::string joined;
  for (const auto& [time, file] : files) {
    const std::string bytes = read_input_file(file, most_bytes - std::min(joined.size(), most_bytes));
    joined += fmt::format("{}\n{}\n", file.filename().string(), plain_text(bytes, file.string()));
  }
  return joined;
}

}  // namespace skein
