#pragma once

#include <map>
#include <optional>

#include "tools/sweep/file_list.hh"

// How a sweep's folder records the files that its runs had.
namespace skein {

// It follows from the files' paths and contents alone.
std::string id_of_list(const FileList& list);
std::string text_of_list(const FileList& list);
std::optional<FileList> list_from_text(std::string_view text);

// The files of one try: a list, and how they differed from it.
struct FileNotes {
  std::string list;                                        // Its id.
  int64_t begun_ns = 0;                                    // Unix time.
  std::map<std::string, std::optional<ListedFile>> other;  // As the try began. Nothing if it was absent.
  std::set<std::string> unsteady;                          // Written, made or removed during it.

  std::string text() const;
  // Nothing if it is an earlier release's, or damaged.
  static std::optional<FileNotes> from_text(std::string_view text);
};

}  // namespace skein
