#include "results/merge/answers_file.hh"

#include <fmt/format.h>

#include "base/data_folder.hh"
#include "results/merge/change_log.hh"
#include "results/merge/output_file.hh"

namespace skein {
namespace {

constexpr const char* kAnswersFile = "answers.bin";

}  // namespace

void write_answers(const RunHeader& header, std::span<const Part> parts, const Summary& summary,
                   const std::filesystem::path& folder) {
  if (!header.has_controller) {
    std::filesystem::remove(folder / kAnswersFile);
    return;
  }
  const HostSet side = side_of_result(parts, summary);
  const Part& fullest = *std::ranges::max_element(parts, {}, [&](const Part& part) {
    return std::pair{contains(side, part.facts.host), part.facts.answers};
  });
  OutputFile file(folder / kAnswersFile);
  BlockEncoder encoder;
  BlockDecoder decoder;
  encoder.add(PartStart{.format = fullest.format});
  for (const Segment& segment : fullest.segments) {
    if (segment.keys(kKinds<LoggedAnswer>).empty()) continue;
    fullest.file.read_again(segment.extent, decoder, kKinds<LoggedAnswer>, [&](const Record& record) {
      if (std::get<LoggedAnswer>(record).rows.empty()) return;
      encoder.add(record);
      file.write(encoder.seal());
    });
  }
  encoder.add(PartEnd{});
  file.write(encoder.seal());
}

void read_answers(const std::filesystem::path& folder,
                  const std::function<void(const LoggedAnswer&)>& visit) {
  const std::filesystem::path path = folder / kAnswersFile;
  if (!exists(symlink_status(path)))
    throw InputError(fmt::format("{} is missing; fetch the result again", path.string()));
  open_data_file(folder, kAnswersFile);  // It refuses a link.
  const PartFile file(path);
  BlockDecoder decoder;
  RunTime last{};
  bool is_in_order = true, has_ended = false;
  file.read({0, file.size()}, decoder, kKinds<LoggedAnswer, PartEnd>, [&](const Record& record) {
    const auto* const answer = std::get_if<LoggedAnswer>(&record);
    has_ended = answer == nullptr;
    if (has_ended) return;
    is_in_order &= std::exchange(last, answer->holds_from) < answer->holds_from;
    visit(*answer);
  });
  if (!has_ended || !is_in_order)
    throw InputError(fmt::format("{} is damaged; fetch the result again", path.string()));
}

}  // namespace skein
