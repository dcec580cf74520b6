#include "apps/image/image.hh"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "apps/image/archive_reader.hh"
#include "apps/image/image_hash.hh"
#include "apps/image/plain_root.hh"
#include "base/files.hh"
#include "base/text.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

#ifdef __aarch64__
constexpr const char* kArchitecture = "arm64";
#else
constexpr const char* kArchitecture = "amd64";
#endif

InputError lack_of(const std::string& member) {
  return InputError(fmt::format("it lacks {}; save the image again", excerpt(member)));
}

// An archive's members that are JSON, read in one pass.
class Descriptions {
 public:
  explicit Descriptions(const FileDescriptor& archive) {
    constexpr size_t kMostEach = 4 << 20, kMostInAll = 64 << 20;
    ArchiveReader reader{archive, ArchiveReader::Form::kTar};
    for (size_t held = 0; archive_entry* const entry = reader.next();) {
      const char* const name = archive_entry_pathname(entry);
      if (name == nullptr || static_cast<size_t>(archive_entry_size(entry)) > kMostEach) continue;
      std::string text;
      reader.read([&](std::string_view piece) { text += piece; });
      if (!trimmed(text).starts_with('{') && !trimmed(text).starts_with('[')) continue;
      if ((held += text.size()) > kMostInAll) throw InputError("its descriptions are over 64 MiB");
      texts_[fs::path{name}.lexically_normal()] = std::move(text);
    }
  }

  bool has(const std::string& name) const { return texts_.contains(fs::path{name}.lexically_normal()); }
  const std::string& text(const std::string& name) const {
    if (!has(name)) throw lack_of(name);
    return texts_.at(fs::path{name}.lexically_normal());
  }
  Json json(const std::string& name) const { return Json::parse(text(name)); }

 private:
  std::map<fs::path, std::string> texts_;
};

// The members that make one image.
struct Contents {
  std::string configuration;
  std::vector<std::string> layers;
};

std::string blob_of(const Json& descriptor) {
  std::string digest = descriptor.at("digest");
  std::ranges::replace(digest, ':', '/');
  return "blobs/" + digest;
}

InputError other_platform() {
  return InputError(
      fmt::format("it is not for linux/{0}; build it with --platform linux/{0}", kArchitecture));
}

const Json& only_image(const Json& images) {
  if (images.empty()) throw other_platform();
  if (images.size() == 1) return images.at(0);
  throw InputError(
      fmt::format("it holds {} images for linux/{}; save just one", images.size(), kArchitecture));
}

bool fits_this_machine(const Json& platform) {
  return platform.value("os", "linux") == "linux" &&
         platform.value("architecture", kArchitecture) == kArchitecture;
}

Contents contents_of(const Descriptions& members) {
  if (members.has("manifest.json")) {
    const Json image = only_image(members.json("manifest.json"));
    return {image.at("Config"), image.at("Layers").get<std::vector<std::string>>()};
  }
  if (!members.has("index.json"))
    throw InputError(
        "it has no manifest.json or index.json; make it with `docker save`, and not `docker export`");
  constexpr int kMostIndexes = 8;
  Json manifest = members.json("index.json");
  for (int depth = 0; depth < kMostIndexes && manifest.contains("manifests"); ++depth) {
    Json fitting = Json::array();
    for (const Json& one : manifest.at("manifests")) {
      // An image is listed once for each of its tags.
      if (const Json blob = blob_of(one); fits_this_machine(one.value("platform", Json::object())) &&
                                          std::find(fitting.begin(), fitting.end(), blob) == fitting.end())
        fitting.push_back(blob);
    }
    manifest = members.json(only_image(fitting).get<std::string>());
  }
  Contents contents{blob_of(manifest.at("config"))};
  for (const Json& layer : manifest.at("layers")) contents.layers.push_back(blob_of(layer));
  return contents;
}

// Docker writes null for what is not set.
template <typename Value>
Value setting(const Json& object, const char* key) {
  return object.contains(key) && !object.at(key).is_null() ? object.at(key).get<Value>() : Value{};
}

struct DescribedImage {
  Image image;
  std::vector<std::string> layers, digests_of_layers;
};

DescribedImage describe_archive(const FileDescriptor& archive) try {
  using Words = std::vector<std::string>;
  const Descriptions members{archive};
  const Contents contents = contents_of(members);
  const Json configuration = members.json(contents.configuration);
  if (!fits_this_machine(configuration)) throw other_platform();
  const Words digests = configuration.at("rootfs").at("diff_ids");
  if (digests.size() != contents.layers.size())
    throw InputError("its two lists of layers differ; save the image again");
  const Json run = setting<Json>(configuration, "config");
  return {{ImageHash{}.add(members.text(contents.configuration)).finish(), setting<Words>(run, "Entrypoint"),
           setting<Words>(run, "Cmd"), setting<Words>(run, "Env"), setting<std::string>(run, "User"),
           setting<std::string>(run, "WorkingDir")},
          contents.layers,
          digests};
} catch (const Json::exception& error) {
  throw InputError(fmt::format("its description is malformed: {}", error.what()));
}

// Undoes any packing. Returns the digest of what it has written.
std::string write_plain(const FileDescriptor& member, const FileDescriptor& to) {
  ImageHash hash;
  ArchiveReader reader{member, ArchiveReader::Form::kOneStream};
  reader.next();
  reader.read([&](std::string_view piece) {
    hash.add(piece);
    write_all(to.get(), piece, "unpack a layer");
  });
  return hash.finish();
}

Image unpack_archive(const FileDescriptor& archive, const fs::path& root, const fs::path& scratch,
                     FileOwners owners) {
  const auto [image, layers, digests] = describe_archive(archive);
  RootFolder members{scratch / "members"}, folder{root};
  members.add_layer(archive);
  for (size_t at = 0; at < layers.size(); ++at) {
    const FileDescriptor member = members.open(layers[at]);
    if (!member) throw lack_of(layers[at]);
    const FileDescriptor tar{
        open((scratch / "layer.tar").c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
        "unpack a layer"};
    if (write_plain(member, tar) != digests[at])
      throw InputError(fmt::format("its layer {} does not match its digest; save the image again", at + 1));
    // umoci 0.4 leaves out a layer's last padding and end mark. The digest has shown that it is whole.
    write_all(tar.get(), std::string(3 * 512, '\0'), "unpack a layer");
    folder.add_layer(tar, owners);
  }
  return image;
}

// Empty for a root folder.
FileDescriptor open_image(const fs::path& source) {
  const int file = open(source.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (file < 0) {
    throw InputError(
        fmt::format("{}; an image is an archive from `docker save` or a root folder, at the same "
                    "path on every machine",
                    std::generic_category().message(errno)));
  }
  FileDescriptor opened{file, "open an image"};
  if (fs::is_regular_file(source)) return opened;
  if (!fs::is_directory(source)) throw InputError("it is neither a file nor a folder");
  if (fs::exists(source / "oci-layout")) throw InputError("it is an OCI layout; pack what is in it with tar");
  if (fs::equivalent(source, "/")) throw InputError("to run on the machine's own files, name no image");
  return {};
}

InputError naming(const fs::path& source, const std::exception& error) {
  return InputError(fmt::format("{}: {}", without_controls(source.string()), error.what()));
}

}  // namespace

std::string digest_of_image(const fs::path& source) try {
  const FileDescriptor archive = open_image(source);
  return archive ? describe_archive(archive).image.digest : digest_of_root(source);
} catch (const InputError& error) {
  throw naming(source, error);
} catch (const std::system_error& error) {
  throw naming(source, error);
}

Image unpack_image(const fs::path& source, const fs::path& root, const fs::path& scratch, FileOwners owners) {
  ensure(!exists(root) && !exists(scratch), "an image is unpacked into new folders");
  const auto clear_up = [&] {
    for (const fs::path& folder : {root, scratch}) fs::remove_all(folder);
  };
  try {
    const FileDescriptor archive = open_image(source);
    if (!archive) {
      copy_root(source, root, owners);
      return {digest_of_root(root)};
    }
    Image image = unpack_archive(archive, root, scratch, owners);
    fs::remove_all(scratch);
    return image;
  } catch (const UnpackingStopped&) {
    clear_up();
    throw;
  } catch (const InputError& error) {
    clear_up();
    throw naming(source, error);
  } catch (const std::system_error& error) {
    clear_up();
    throw std::runtime_error(fmt::format("{} cannot be unpacked in {}: {}", without_controls(source.string()),
                                         root.parent_path().string(), error.what()));
  }
}

}  // namespace skein
