#pragma once

#include <map>
#include <string>
#include <string_view>

#include "model/scenario/section.hh"

namespace skein {

// Where a name is used, which decides what it may hold.
enum class NameUse : uint8_t {
  kLabel,     // Any printable text.
  kPathPart,  // A file's name, or the part of a node's name before the first slash.
  kHost,
};

// Why `name` is unfit, and what to do about it; or nothing.
std::optional<std::string> name_problem(std::string_view name, NameUse use);
std::string read_name(Section& section, std::string_view key, NameUse use,
                      std::optional<std::string_view> fallback = {});

// Numbers the things of one kind in the order in which they are named.
class Names {
 public:
  explicit Names(std::string kind) : kind_(std::move(kind)) {}

  // Throws InputError, starting with `origin`, if the name is taken.
  void add(const std::string& name, const std::string& origin);
  // The same for a second name of the thing with that number.
  void add_alias(const std::string& name, const std::string& origin, uint32_t number);
  // Throws the same if the name is taken, but does not take it.
  void check_unused(const std::string& name, const std::string& origin) const;
  std::optional<uint32_t> find(std::string_view name) const;
  // Refuses `key`, which gave the name, if there is none such.
  uint32_t require(std::string_view name, const Section& section, std::string_view key) const;

 private:
  struct Entry {
    uint32_t number;
    std::string origin;
  };

  std::string kind_;
  uint32_t count_ = 0;
  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace skein
