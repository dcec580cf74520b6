#include "model/scenario/obstruction_map.hh"

#include <fmt/format.h>
#include <png.h>

#include <array>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/errors.hh"
#include "base/json_entries.hh"
#include "base/text.hh"

namespace skein {
namespace {

[[noreturn]] void refuse_map(const InputFile& file, std::string_view problem) {
  throw InputError(fmt::format("{}: {}", file.name, problem));
}

size_t side_of_map(const InputFile& file, double rows, double columns) {
  constexpr double kLeast = 3, kMost = 1024;
  if (rows != columns || rows != std::floor(rows) || rows < kLeast || rows > kMost) {
    refuse_map(file, fmt::format("this has {} by {} pixels; a dish's map is a square of {} to {} a side",
                                 columns, rows, kLeast, kMost));
  }
  return static_cast<size_t>(rows);
}

// A dish gives each direction a signal from 0 to 1, or -1 if it has used no satellite there.
bool is_weak(double signal) { return signal >= 0 && signal < 0.5; }

MapFile parse_map_png(InputFile& file) {
  png_image image{.version = PNG_IMAGE_VERSION};
  const std::unique_ptr<png_image, void (*)(png_image*)> owner{&image, png_image_free};
  const auto require = [&](int has_worked) {
    if (has_worked == 0) refuse_map(file, fmt::format("this PNG is damaged: {}", &image.message[0]));
  };
  require(png_image_begin_read_from_memory(&image, file.bytes.data(), file.bytes.size()));
  SkyMap::Picture picture{side_of_map(file, image.height, image.width)};
  const bool has_channels = (std::exchange(image.format, PNG_FORMAT_RGBA) & PNG_FORMAT_FLAG_COLOR) != 0;
  image.flags |= PNG_IMAGE_FLAG_16BIT_sRGB;  // Or else 16-bit samples are taken for linear light.
  using Pixel = std::array<uint8_t, 4>;
  std::vector<Pixel> pixels(picture.side * picture.side);
  require(png_image_finish_read(&image, nullptr, pixels.data(), 0, nullptr));

  // Without alpha, no data is black. A corner shows that, since it is outside the disc.
  constexpr Pixel kBlack{0, 0, 0, 255};
  const bool is_black_unseen = pixels.front() == kBlack;
  const auto is_grey = [](const Pixel& pixel) { return pixel[0] == pixel[1] && pixel[1] == pixel[2]; };
  if (is_black_unseen && std::ranges::all_of(pixels, is_grey)) {
    const char* const problem =
        "black is both an obstruction and no data here; save the map with red obstructions, or with alpha";
    if (!has_channels) refuse_map(file, problem);
    file.reject(Flaw::kBlackForNoData, problem);
  }
  for (const Pixel& pixel : pixels) {
    const auto [red, green, blue, alpha] = pixel;
    const bool has_data = alpha != 0 && !(is_black_unseen && pixel == kBlack);
    if (has_data && (green != blue || (red != green && red != 255))) {
      refuse_map(file,
                 fmt::format("the colour #{:02x}{:02x}{:02x} has no meaning; a map is white where it is "
                             "clear, and red or black where it is obstructed",
                             red, green, blue));
    }
    picture.is_blocked.push_back(has_data && is_weak(green / 255.0));
  }
  return {std::move(picture)};
}

MapFile parse_map_json(const InputFile& file) {
  using nlohmann::json;
  constexpr size_t kMostBytes = 32'000'000;
  if (file.bytes.size() > kMostBytes)
    refuse_map(file, fmt::format("this passes a map's limit of {} MB", kMostBytes / 1'000'000));
  if (file.bytes.starts_with("\xFF\xD8"))
    refuse_map(file, "this is a JPEG; give the map as it was first saved, in PNG or JSON");
  const std::string_view text = plain_text(file.bytes, file.name);
  const json whole = trimmed(text).starts_with('{') ? parse_json(text, file.name) : json{};
  // Protocol buffers' JSON has either spelling.
  const auto find = [](const json& object, const char* camel, const char* snake) -> const json* {
    if (object.contains(camel)) return &object[camel];
    return object.contains(snake) ? &object[snake] : nullptr;
  };
  const json* const answer = find(whole, "dishGetObstructionMap", "dish_get_obstruction_map");
  const json& map = answer != nullptr ? *answer : whole;
  const auto number = [&](const char* camel, const char* snake) {
    const json* const value = find(map, camel, snake);
    if (value != nullptr && !value->is_number()) refuse_map(file, fmt::format("{} is not a number", camel));
    return value != nullptr ? value->get<double>() : 0;
  };
  if (!map.contains("snr") || !map["snr"].is_array())
    refuse_map(file, "this is neither a PNG, nor a dish's answer to dish_get_obstruction_map as JSON");

  MapFile read{{side_of_map(file, number("numRows", "num_rows"), number("numCols", "num_cols"))}};
  SkyMap::Picture& picture = read.picture;
  for (const json& signal : map["snr"]) {
    if (!signal.is_number()) refuse_map(file, "snr holds something other than numbers");
    picture.is_blocked.push_back(is_weak(signal.get<double>()));
  }
  if (picture.is_blocked.size() != picture.side * picture.side) {
    refuse_map(file, fmt::format("snr has {0} values for {1} by {1} pixels", picture.is_blocked.size(),
                                 picture.side));
  }
  // Older dishes leave out the first, or both.
  const double theta = number("maxThetaDeg", "max_theta_deg"),
               lowest = number("minElevationDeg", "min_elevation_deg");
  if (theta != 0 || lowest != 0) picture.rim_deg = theta != 0 ? theta : 90 - lowest;
  if (picture.rim_deg < 1 || picture.rim_deg > 180)
    refuse_map(file,
               fmt::format("its rim is {} degrees from its middle; check maxThetaDeg", picture.rim_deg));
  if (const json* const frame = find(map, "mapReferenceFrame", "map_reference_frame")) {
    if (*frame == "FRAME_EARTH" || *frame == 1) read.is_in_dish_frame = false;
    if (*frame == "FRAME_UT" || *frame == 2) read.is_in_dish_frame = true;
    if (!read.is_in_dish_frame && *frame != "FRAME_UNKNOWN" && *frame != 0)
      refuse_map(file, "mapReferenceFrame is neither FRAME_EARTH nor FRAME_UT");
  }
  return read;
}

}  // namespace

MapFile parse_obstruction_map(InputFile& file) {
  MapFile map = file.bytes.starts_with("\x89PNG") ? parse_map_png(file) : parse_map_json(file);
  if (std::count(map.picture.is_blocked.begin(), map.picture.is_blocked.end(), true) == 0)
    file.warn("this map shows no obstruction");
  return map;
}

}  // namespace skein
