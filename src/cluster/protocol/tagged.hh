#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "cluster/transport/errors.hh"
#include "record/field_codec.hh"

// A variant as bytes: its index, then its fields.
namespace skein {

template <typename T>
std::string encode_fields(const T& value, std::string prefix = {}) {
  PreviousWords none{};
  FieldEncoder(prefix, none).put(value);
  return prefix;
}

template <typename T>
T decode_fields(std::string_view bytes) {
  T value;
  PreviousWords none{};
  FieldDecoder decoder(bytes, none);
  // `cluster down` reads some messages from hosts of earlier releases, which lack the later fields.
  constexpr bool kMayBeShort = requires { typename T::ComesFromOldHosts; };
  if (!(kMayBeShort ? decoder.take_record(value) : decoder.take(value)))
    throw WireError("a message is malformed");
  return value;
}

template <typename Variant>
std::string encode_tagged(const Variant& message) {
  const std::string tag(1, static_cast<char>(message.index()));
  return std::visit([&](const auto& value) { return encode_fields(value, tag); }, message);
}

template <typename Variant, size_t kIndex = 0>
Variant decode_tagged(std::string_view bytes) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    throw WireError("a message is of no known kind");
  } else {
    if (!bytes.starts_with(static_cast<char>(kIndex))) return decode_tagged<Variant, kIndex + 1>(bytes);
    return decode_fields<std::variant_alternative_t<kIndex, Variant>>(bytes.substr(1));
  }
}

}  // namespace skein
