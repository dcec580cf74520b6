#pragma once

#include <array>
#include <bit>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "record/fields.hh"

// Turns any type that has fields() into bytes and back. Every scalar is a 64-bit word, stored as the zigzag
// varint of its difference from the same word of the previous record of its kind.
namespace skein {

// The first words of the previous record.
using PreviousWords = std::array<uint64_t, 16>;

template <typename T>
concept HasFields = requires(T& value) {
  fields(value);
};

inline void put_varint(std::string& bytes, uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
  bytes.push_back(static_cast<char>(value));
}

inline bool take_varint(std::string_view& bytes, uint64_t& value) {
  value = 0;
  for (size_t at = 0; at < bytes.size() && at < 10; ++at) {
    const auto byte = static_cast<uint8_t>(bytes[at]);
    value |= uint64_t{byte & 0x7fU} << (7 * at);
    if (byte < 0x80) {
      bytes.remove_prefix(at + 1);
      return true;
    }
  }
  return false;
}

class FieldEncoder {
 public:
  FieldEncoder(std::string& bytes, PreviousWords& previous) : bytes_(bytes), previous_(previous) {}

  template <HasFields T>
  void put(const T& value) {
    // fields() only makes references, so nothing is changed through the cast.
    std::apply([this](const auto&... each) { (this->put(each), ...); }, fields(const_cast<T&>(value)));
  }
  template <typename T>
  requires std::is_integral_v<T> || std::is_enum_v<T>
  void put(T value) { put_word(static_cast<uint64_t>(value)); }
  void put(double value) { put_word(std::bit_cast<uint64_t>(value)); }
  void put(Nanos value) { put(value.count()); }
  void put(RunTime value) { put(to_ns(value)); }
  void put(const std::string& text) {
    put(text.size());
    bytes_ += text;
  }
  template <typename T, size_t kSize>
  void put(const std::array<T, kSize>& items) {
    for (const T& item : items) put(item);
  }
  template <typename T>
  void put(const std::vector<T>& items) {
    put(items.size());
    for (const T& item : items) put(item);
  }
  template <typename T>
  void put(const std::optional<T>& item) {
    put(item.has_value());
    if (item) put(*item);
  }

 private:
  void put_word(uint64_t word) {
    if (words_ < previous_.size()) word -= std::exchange(previous_[words_++], word);
    put_varint(bytes_, (word << 1) ^ (0 - (word >> 63)));
  }

  std::string& bytes_;
  PreviousWords& previous_;
  size_t words_ = 0;
};

class FieldDecoder {
 public:
  FieldDecoder(std::string_view bytes, PreviousWords& previous) : bytes_(bytes), previous_(previous) {}

  // False if the bytes are malformed. Fields past their end keep their defaults.
  template <HasFields T>
  bool take_record(T& value) {
    return std::apply([this](auto&... each) { return ((bytes_.empty() || this->take(each)) && ...); },
                      fields(value));
  }

  template <HasFields T>
  bool take(T& value) {
    return std::apply([this](auto&... each) { return (this->take(each) && ...); }, fields(value));
  }

 private:
  template <typename T>
  requires std::is_integral_v<T> || std::is_enum_v<T>
  bool take(T& value) {
    uint64_t word = 0;
    if (!take_varint(bytes_, word)) return false;
    word = (word >> 1) ^ (0 - (word & 1));
    if (words_ < previous_.size()) word = previous_[words_++] += word;
    value = static_cast<T>(word);
    return static_cast<uint64_t>(value) == word && word <= kGreatest<T>;
  }
  bool take(double& value) { return take_bits(value); }
  bool take(Nanos& value) { return take_bits(value); }
  bool take(RunTime& value) { return take_bits(value); }
  bool take(std::string& text) {
    size_t size = 0;
    if (!take(size) || size > bytes_.size()) return false;
    text = bytes_.substr(0, size);
    bytes_.remove_prefix(size);
    return true;
  }
  template <typename T, size_t kSize>
  bool take(std::array<T, kSize>& items) {
    for (T& item : items)
      if (!take(item)) return false;
    return true;
  }
  template <typename T>
  bool take(std::vector<T>& items) {
    size_t size = 0;
    if (!take(size)) return false;
    // Grown item by item, so that a false size cannot claim memory.
    while (items.size() < size)
      if (!take(items.emplace_back())) return false;
    return true;
  }
  template <typename T>
  bool take(std::optional<T>& item) {
    bool present = false;
    return take(present) && (!present || take(item.emplace()));
  }
  template <typename T>
  bool take_bits(T& value) {
    uint64_t word = 0;
    if (!take(word)) return false;
    value = std::bit_cast<T>(word);
    return true;
  }

  std::string_view bytes_;
  PreviousWords& previous_;
  size_t words_ = 0;
};

}  // namespace skein
