#pragma once

#include <array>
#include <bit>
#include <iterator>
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

template <typename T>
concept Scalar =
    std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Nanos> || std::is_same_v<T, RunTime>;

template <Scalar T>
constexpr uint64_t stored_word(T value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return static_cast<uint64_t>(value);
  } else {
    return std::bit_cast<uint64_t>(value);
  }
}

// False if no T has this word.
template <Scalar T>
constexpr bool set_from_stored(T& value, uint64_t word) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(word);
  } else {
    value = std::bit_cast<T>(word);
  }
  return stored_word(value) == word && word <= kGreatest<T>;
}

constexpr uint64_t zigzag(uint64_t word) { return (word << 1) ^ (0 - (word >> 63)); }
constexpr uint64_t unzigzag(uint64_t word) { return (word >> 1) ^ (0 - (word & 1)); }

inline constexpr size_t kMostVarintBytes = 10;

// Returns where it ends.
template <typename Out>
Out put_varint(Out out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

inline bool take_varint(std::string_view& bytes, uint64_t& value) {
  value = 0;
  for (size_t at = 0; at < bytes.size() && at < kMostVarintBytes; ++at) {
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
  template <Scalar T>
  void put(T value) {
    put_word(stored_word(value));
  }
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
    put_varint(std::back_inserter(bytes_), zigzag(word));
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
  template <Scalar T>
  bool take(T& value) {
    uint64_t word = 0;
    if (!take_varint(bytes_, word)) return false;
    word = unzigzag(word);
    if (words_ < previous_.size()) word = previous_[words_++] += word;
    return set_from_stored(value, word);
  }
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

  std::string_view bytes_;
  PreviousWords& previous_;
  size_t words_ = 0;
};

}  // namespace skein
