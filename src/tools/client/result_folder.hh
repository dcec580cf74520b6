#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

// Writing where the user says. Only files that skein wrote, and that are unchanged since, are ever removed or
// overwritten. Each function throws InputError, naming a file, if that stands in its way.
namespace skein {

using WriteDraft = std::function<void(const std::filesystem::path& draft)>;

// For refusing early: whether a result could be written into `folder`.
void check_result_folder(const std::filesystem::path& folder);
// The same, and creates it.
void make_result_folder(const std::filesystem::path& folder);
// Throws as that would, and makes nothing.
void try_result_folder(const std::filesystem::path& folder);

// Has `write` fill an empty folder, and then puts those files in place of any result that `folder` holds. A
// folder that has summary.json holds one whole result.
// While that is synced, `add` may write further entries.
void write_result_folder(const std::filesystem::path& folder, const WriteDraft& write,
                         const WriteDraft& add = {});

// Writes a page from report_page(). If a link, a pipe or a device has that name, it is in the way.
void write_report_file(const std::filesystem::path& file, std::string_view page);
// The same for a name that the user chose, which may be a link, or such as /dev/stdout.
void write_report_through(const std::filesystem::path& file, std::string_view page);

}  // namespace skein
