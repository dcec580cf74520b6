#include "results/merge/mirrored_files.hh"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "base/csv_writer.hh"
#include "base/long_path.hh"
#include "base/temporary_folder.hh"
#include "results/merge/app_files.hh"
#include "results/merge/output_file.hh"
#include "results/verdict/names.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCompared = 64 << 10;
constexpr std::array kCopyNames{"whole", "unchecked", "behind", "no_room"};

// 0 if no regular file is there.
uint64_t length_of(const fs::path& path) {
  std::error_code missing;
  const uint64_t length = fs::file_size(ShortPath(path).get(), missing);
  return missing ? 0 : length;
}

enum class Overlap : uint8_t { kSame, kOnlyHoles, kDifferent };

// As far as both go. A power cut leaves zeros where a file's length has reached the disk before its bytes.
Overlap compare_overlap(const fs::path& own, const fs::path& mirrored) {
  std::ifstream first(ShortPath(own).get(), std::ios::binary);
  std::ifstream second(ShortPath(mirrored).get(), std::ios::binary);
  std::string ours, theirs;
  Overlap overlap = Overlap::kSame;
  for (uint64_t left = std::min(length_of(own), length_of(mirrored)); left > 0; left -= ours.size()) {
    ours.resize(std::min<uint64_t>(left, kCompared));
    theirs.resize(ours.size());
    if (!first.read(ours.data(), std::ssize(ours)) || !second.read(theirs.data(), std::ssize(theirs)))
      throw_system_error("read " + own.string());
    if (ours == theirs) continue;
    if (!std::ranges::equal(ours, theirs, [](char a, char b) { return a == b || a == '\0'; }))
      return Overlap::kDifferent;
    overlap = Overlap::kOnlyHoles;
  }
  return overlap;
}

// What `to` has past the end of `from` stays.
void copy_over(const fs::path& from, const fs::path& to) {
  std::ifstream in(from, std::ios::binary);
  OutputFile out(to, 0);
  std::string bytes;
  for (uint64_t left = fs::file_size(from); left > 0; left -= bytes.size()) {
    bytes.resize(std::min<uint64_t>(left, kCompared));
    if (!in.read(bytes.data(), std::ssize(bytes))) throw_system_error("read " + from.string());
    out.write(bytes);
  }
}

// Adds one host's mirrors.
class MirrorMerge {
 public:
  MirrorMerge(const fs::path& folder, std::string host, bool has_disk, const std::set<std::string>& names,
              std::string& rows)
      : apps_(folder / "apps"),
        scratch_(folder),
        host_(std::move(host)),
        has_disk_(has_disk),
        names_(names),
        rows_(rows) {}

  void add(const std::string& name, const MirroredEntry& entry, bool is_best) {
    const fs::path mirrored = unpacked(*entry.mirror), place = inside(apps_, name);
    if (is_best && !has_disk_ && !fs::exists(place)) return put(name, entry, "", "stands_in");
    if (!has_something_else(entry, is_best)) return;
    if (is_log_path(name) && fs::is_regular_file(mirrored / name) && !fs::is_directory(place) &&
        compare_overlap(place, mirrored / name) != Overlap::kDifferent) {
      copy_over(mirrored / name, place);
      return list(name, entry, "", "lengthens");
    }
    put(name, entry, free_suffix(name, ""), "beside");
  }

 private:
  std::string free_suffix(const std::string& name, const std::string& ending) const {
    std::string suffix = "+mirror" + ending;
    for (int count = 2; names_.contains(name + suffix) || fs::exists(apps_ / (name + suffix)); ++count)
      suffix = fmt::format("+mirror{}{}", count, ending);
    return suffix;
  }

  // The folder that has its files.
  fs::path unpacked(const MirrorSource& mirror) {
    const auto [found, is_new] =
        folders_.try_emplace(&mirror, scratch_.path() / std::to_string(folders_.size()));
    const fs::path& folder = found->second;
    if (!is_new) return folder;
    const PartFile part(mirror.part);
    BlockDecoder decoder;
    const auto read = [&](const RecordVisitor& visit) {
      part.read({0, part.size()}, decoder, kAllKinds, visit);
    };
    mirror.index.visit_latest(read, [&](const Record& record) {
      if (const auto* const piece = std::get_if<FilePiece>(&record))
        OutputFile(inside(folder, piece->path), 0).extend_at(piece->offset, piece->bytes);
      if (const auto* const patch = std::get_if<FilePatch>(&record))
        OutputFile(inside(folder, patch->path), 0).write_at(patch->offset, patch->bytes);
    });
    return folder;
  }

  // Whether it has, or as the best copy was told of, more than the beginnings of the result's files.
  bool has_something_else(const MirroredEntry& entry, bool is_best) {
    return std::ranges::any_of(entry.files, [&](const auto& each) {
      const auto& [path, file] = each;
      const fs::path own = inside(apps_, path);
      std::error_code missing;
      return !fs::is_regular_file(ShortPath(own).get(), missing) ||
             length_of(own) < std::max(file->bytes, is_best ? file->host_bytes : 0) ||
             compare_overlap(own, unpacked(*entry.mirror) / path) != Overlap::kSame;
    });
  }

  // A file that is of no one instant goes into a folder of its own, where nobody takes it for whole.
  void put(const std::string& name, MirroredEntry entry, const std::string& suffix, const char* use) {
    const fs::path mirrored = unpacked(*entry.mirror);
    const std::string apart = free_suffix(name, "-mixed");
    MirroredEntry mixed{entry.mirror};
    for (const auto& [path, file] : entry.files) {
      if (!file->is_mixed || file->version == 0) continue;
      const fs::path place = inside(apps_, name + apart + path.substr(name.size()));
      const OutputFile with_its_folders(place, 0);
      fs::rename(ShortPath(mirrored / path).get(), ShortPath(place).get());
      mixed.files[path] = file;
    }
    for (const auto& [path, file] : mixed.files) entry.files.erase(path);
    if (fs::exists(mirrored / name)) fs::rename(mirrored / name, apps_ / (name + suffix));
    list(name, entry, suffix, use);
    list(name, mixed, apart, "beside");
  }

  void list(const std::string& name, const MirroredEntry& entry, const std::string& suffix, const char* use) {
    for (const auto& [path, file] : entry.files) {
      append_row(rows_, csv_cell(fmt::format("apps/{}{}{}", name, suffix, path.substr(name.size()))),
                 csv_cell(host_), std::string_view{use}, entry.mirror->index.look().time,
                 std::string_view{kCopyNames[static_cast<size_t>(file->copy)]},
                 file->version == 0 ? std::nullopt : std::optional(file->bytes), file->host_bytes);
    }
  }

  const fs::path apps_;
  const TemporaryFolder scratch_;
  const std::string host_;
  const bool has_disk_;
  const std::set<std::string>& names_;  // Of every mirror's entries.
  std::string& rows_;
  std::map<const MirrorSource*, fs::path> folders_;
};

}  // namespace

void add_mirrored_files(const ResultSources& sources, const RunHeader& header, const fs::path& folder) {
  std::set<std::string> names;
  for (const MirrorSource& mirror : sources.mirrors) {
    for (const auto& [path, file] : mirror.index.files()) names.insert(path.substr(0, path.find('/')));
  }
  std::string rows;
  for (const HostId host : hosts_in(first_hosts(kMaxHosts))) {
    const auto entries = choose_mirrors(sources.mirrors, host);
    if (entries.empty()) continue;
    const bool has_disk = sources.with_files.value_or(HostGroup{})[index_of(host)];
    MirrorMerge merge(folder, std::string(host_name(header, host)), has_disk, names, rows);
    for (const auto& [name, copies] : entries) {
      for (const MirroredEntry& copy : copies) merge.add(name, copy, &copy == &copies.front());
    }
  }
  if (!sources.mirrors.empty())
    OutputFile(folder / kMirroredTable).write("path,host,use,as_of_ns,state,bytes,host_bytes\n" + rows);
}

}  // namespace skein
