#include "apps/image/image.hh"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "apps/image/account.hh"
#include "apps/image/image_shelf.hh"
#include "base/errors.hh"
#include "base/files.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

struct Member {
  std::string name, text;  // A link's text is its target.
  mode_t type = AE_IFREG, mode = 0644;
  bool is_hard_link = false;
};

std::string tar_of(const std::vector<Member>& members, bool packs = false) {
  std::string bytes(1 << 20, '\0');
  size_t used = 0;
  archive* const tar = archive_write_new();
  archive_write_set_format_pax_restricted(tar);
  if (packs) archive_write_add_filter_gzip(tar);
  archive_write_open_memory(tar, bytes.data(), bytes.size(), &used);
  for (const Member& member : members) {
    archive_entry* const entry = archive_entry_new();
    const bool has_bytes = member.type == AE_IFREG && !member.is_hard_link;
    archive_entry_set_pathname(entry, member.name.c_str());
    archive_entry_set_mode(entry, member.type | member.mode);
    archive_entry_set_size(entry, has_bytes ? std::ssize(member.text) : 0);
    if (member.type == AE_IFLNK) archive_entry_set_symlink(entry, member.text.c_str());
    if (member.is_hard_link) archive_entry_set_hardlink(entry, member.text.c_str());
    archive_write_header(tar, entry);
    if (has_bytes) archive_write_data(tar, member.text.data(), member.text.size());
    archive_entry_free(entry);
    archive_write_finish_entry(tar);
  }
  archive_write_free(tar);
  return bytes.substr(0, used);
}

std::string sha256(std::string_view bytes) {
  std::array<uint8_t, 32> sum{};
  EVP_Digest(bytes.data(), bytes.size(), sum.data(), nullptr, EVP_sha256(), nullptr);
  return fmt::format("{:02x}", fmt::join(sum, ""));
}

using Layers = std::vector<std::vector<Member>>;

std::string configuration_of(const Layers& layers) {
  Json configuration = Json::parse(
      R"({"os": "linux", "config": {"Entrypoint": ["/bin/app"], "Cmd": null, "Env": ["A=1"], "User": "33"}})");
  for (const std::vector<Member>& layer : layers)
    configuration["rootfs"]["diff_ids"].push_back("sha256:" + sha256(tar_of(layer)));
  return configuration.dump();
}

std::vector<Member> as_docker_saves(const Layers& layers) {
  std::vector<Member> members{{"config.json", configuration_of(layers)}};
  Json image{{"Config", "config.json"}};
  for (const std::vector<Member>& layer : layers) {
    members.push_back({fmt::format("{}/layer.tar", members.size()), tar_of(layer)});
    image["Layers"].push_back(members.back().name);
  }
  members.push_back({"manifest.json", Json::array({image}).dump()});
  return members;
}

std::vector<Member> as_oci(const Layers& layers) {
  std::vector<Member> members;
  const auto blob = [&](const std::string& bytes) {
    members.push_back({"blobs/sha256/" + sha256(bytes), bytes});
    return Json{{"digest", "sha256:" + sha256(bytes)}};
  };
  Json manifest{{"config", blob(configuration_of(layers))}};
  for (const std::vector<Member>& layer : layers) manifest["layers"].push_back(blob(tar_of(layer, true)));
  const Json attestation = Json::parse(R"({"digest": "sha256:0", "platform": {"os": "unknown"}})");
  const Json inner = blob(Json{{"manifests", Json::array({attestation, blob(manifest.dump())})}}.dump());
  members.push_back({"index.json", Json{{"manifests", Json::array({inner})}}.dump()});
  return members;
}

class Unpacking : public testing::Test {
 protected:
  Image unpack(const std::string& bytes) {
    fs::remove_all(root_);
    write_file(folder_ / "app.tar", bytes);
    return unpack_image(folder_ / "app.tar", root_, folder_ / "scratch");
  }
  std::string refusal(const std::string& bytes) try {
    unpack(bytes);
    return "nothing was refused";
  } catch (const InputError& error) {
    EXPECT_FALSE(exists(root_) || exists(folder_ / "scratch"));
    return error.what();
  }
  std::set<std::string> files() const {
    std::set<std::string> found;
    for (const fs::path& path : fs::recursive_directory_iterator{root_}) {
      if (fs::is_regular_file(fs::symlink_status(path)))
        found.insert(path.lexically_relative(root_).string() + "=" + read_file(path));
    }
    return found;
  }

  ScratchFolder folder_;
  const fs::path root_ = folder_ / "root";
};

TEST_F(Unpacking, BothFormatsGiveOneRootAndOneDigest) {
  const Layers layers{{{"./usr/bin/", "", AE_IFDIR, 0555},
                       {"bin", "/usr/bin", AE_IFLNK},
                       {"etc/gone", "1"},
                       {"etc/kept", "2"},
                       {"var/old/a", "3"},
                       {"dev/null", "", AE_IFCHR}},
                      {{"bin/app", "4", AE_IFREG, 04755},
                       {"bin/same", "bin/app", AE_IFREG, 0755, true},
                       {"etc/.wh.gone"},
                       {"var/new", "5"},
                       {"var/.wh..wh..opq"}}};
  for (const std::string& bytes :
       {tar_of(as_docker_saves(layers)), tar_of(as_docker_saves(layers), true), tar_of(as_oci(layers))}) {
    const Image image = unpack(bytes);
    EXPECT_THAT(files(), ElementsAre("etc/kept=2", "usr/bin/app=4", "usr/bin/same=4", "var/new=5"));
    EXPECT_EQ(fs::status(root_ / "usr/bin/app").permissions(), fs::perms{0755});
    EXPECT_EQ(image.digest, "sha256:" + sha256(configuration_of(layers)));
    EXPECT_THAT(image.entry_point, ElementsAre("/bin/app"));
    EXPECT_THAT(image.environment, ElementsAre("A=1"));
    EXPECT_EQ(image.user, "33");
    EXPECT_EQ(digest_of_image(folder_ / "app.tar"), image.digest);
  }
}

TEST_F(Unpacking, NothingOutsideTheRootChanges) {
  const std::string beside = folder_ / "beside";
  fs::create_directory(beside);
  write_file(beside + "/own", "mine");
  const auto image_of = [](std::vector<Member> layer) { return tar_of(as_docker_saves({std::move(layer)})); };
  EXPECT_THAT(refusal(image_of({{"../beside/own", "x"}})), HasSubstr("outside its root"));
  EXPECT_THAT(refusal(image_of({{".wh..."}})), HasSubstr("outside its root"));
  EXPECT_THAT(refusal(image_of({{"own", "../beside/own", AE_IFREG, 0644, true}})),
              HasSubstr("outside its root"));
  for (const std::string& target : {beside, std::string{"../beside"}}) {
    EXPECT_THAT(refusal(image_of({{"way", target, AE_IFLNK}, {"way/own", "x"}})), HasSubstr("no folder"));
    unpack(tar_of(as_docker_saves(
        {{{"way", target, AE_IFLNK}, {"own", target + "/own", AE_IFLNK}}, {{"way/.wh.own"}, {"own", "x"}}})));
    EXPECT_THAT(files(), ElementsAre("own=x"));
  }
  EXPECT_EQ(read_file(beside + "/own"), "mine");
}

// As after `rm /var/run && mkdir /var/run`.
TEST_F(Unpacking, AFolderInPlaceOfALinkHidesNothingWhereThatLed) {
  unpack(tar_of(as_docker_saves(
      {{{"run/a", "1"}, {"run/deep/b", "2"}, {"var/run", "/run", AE_IFLNK}},
       {{"var/run", "", AE_IFDIR}, {"var/run/.wh..wh..opq"}, {"var/run/deep/.wh.b"}, {"var/run/c", "3"}}})));
  EXPECT_THAT(files(), ElementsAre("run/a=1", "run/deep/b=2", "var/run/c=3"));
}

TEST_F(Unpacking, AnImageWithTwoTagsIsOneImage) {
  std::vector<Member> members = as_oci({{{"a", "1"}}});
  Json index = Json::parse(members.back().text);
  Json& tags = index["manifests"];
  tags.push_back(Json{{"digest", tags[0]["digest"]}, {"annotations", {{"name", "latest"}}}});
  members.back().text = index.dump();
  unpack(tar_of(members));
  EXPECT_THAT(files(), ElementsAre("a=1"));
  tags[1]["digest"] = "sha256:0";
  members.back().text = index.dump();
  EXPECT_THAT(refusal(tar_of(members)), HasSubstr("2 images"));
  for (Json& tag : tags) tag["platform"]["architecture"] = "s390x";
  members.back().text = index.dump();
  EXPECT_THAT(refusal(tar_of(members)), HasSubstr("--platform"));
}

TEST_F(Unpacking, ARefusalNamesItsCause) {
  std::vector<Member> members = as_docker_saves({{{"a", "1"}}});
  EXPECT_THAT(refusal("FROM debian"), HasSubstr("no tar file"));
  EXPECT_THAT(refusal(tar_of(members).substr(0, 3000)), HasSubstr("damaged"));
  EXPECT_THAT(refusal(tar_of({{"bin/sh", "1"}})), HasSubstr("docker export"));
  EXPECT_THAT(refusal(tar_of({{"manifest.json", "[{}, {}]"}})), HasSubstr("2 images"));
  EXPECT_THAT(refusal(tar_of({{"manifest.json", "[{"}})), HasSubstr("malformed"));
  members[1].text = tar_of({{"a", "2"}});
  EXPECT_THAT(refusal(tar_of(members)), HasSubstr("does not match its digest"));
  members[0].text = R"({"architecture": "s390x"})";
  EXPECT_THAT(refusal(tar_of(members)), HasSubstr("--platform"));
}

TEST_F(Unpacking, ALayerNeedsNoPaddingAtItsEnd) {
  const std::string layer = tar_of({{"a", "1"}}).substr(0, 513);
  const Json configuration{{"rootfs", {{"diff_ids", {"sha256:" + sha256(layer)}}}}};
  unpack(tar_of({{"c", configuration.dump()},
                 {"l", layer},
                 {"manifest.json", R"([{"Config": "c", "Layers": ["l"]}])"}}));
  EXPECT_THAT(files(), ElementsAre("a=1"));
}

TEST_F(Unpacking, ARootFoldersDigestFollowsWhatIsInIt) {
  const fs::path given = folder_ / "given";
  fs::create_directories(given / "bin");
  std::set<std::string> digests;
  const auto expect_new_digest = [&] {
    fs::remove_all(root_);
    EXPECT_EQ(unpack_image(given, root_, folder_ / "scratch").digest, digest_of_image(given));
    EXPECT_TRUE(digests.insert(digest_of_image(given)).second);
  };
  for (const char* const text : {"1", "2"}) {
    write_file(given / "bin/app", text);
    expect_new_digest();
  }
  fs::permissions(given / "bin/app", fs::perms{04555});
  expect_new_digest();
  fs::create_hard_link(given / "bin/app", given / "same");
  expect_new_digest();
  fs::create_symlink(folder_ / "root", given / "way");
  expect_new_digest();
  EXPECT_THAT(files(), ElementsAre("bin/app=2", "same=2"));
  EXPECT_EQ(fs::hard_link_count(root_ / "same"), 2U);
  EXPECT_EQ(fs::status(root_ / "same").permissions(), fs::perms{0555});
}

TEST_F(Unpacking, TheShelfHasEachImageOnceAndOnlyUnderItsOwnDigest) {
  fs::path archive = folder_ / "app.tar";
  const auto save = [&](const char* text) {
    write_file(archive, tar_of(as_docker_saves({{{"a", text}}})));
    return digest_of_image(archive);
  };
  const auto obtain = [&](const std::string& digest) {
    return obtain_image(archive, digest, folder_ / "shelf", folder_ / "own", FileOwners::kDropped);
  };
  const std::string third = save("3"), second = save("2"), first = save("1");
  const fs::path root = obtain(first).root;
  for (int tries = 0; tries < 2; ++tries) EXPECT_THROW(obtain(second), InputError);
  archive = folder_ / "second.tar";
  save("2");
  const fs::path unused = obtain(second).root;
  EXPECT_EQ(read_file(obtain(first).root / "a"), "1");
  EXPECT_EQ(obtain(first).image.user, "33");

  for (const fs::path& old : {root, unused})
    fs::last_write_time(old / "../image.json", fs::file_time_type::clock::now() - std::chrono::days{8});
  obtain(first);
  archive = folder_ / "third.tar";
  save("3");
  obtain(third);
  EXPECT_TRUE(exists(root));
  EXPECT_FALSE(exists(unused));
}

TEST_F(Unpacking, ARebuiltImageReplacesTheLastUnlessARunHasThat) {
  const auto build = [&](const char* name, const char* text) {
    write_file(folder_ / name, tar_of(as_docker_saves({{{"a", text}}})));
    return obtain_image(folder_ / name, digest_of_image(folder_ / name), folder_ / "shelf", folder_ / "own",
                        FileOwners::kDropped);
  };
  const fs::path other = build("other.tar", "0").root, first = build("app.tar", "1").root;
  const UnpackedImage in_use = build("app.tar", "2");
  fs::last_write_time(in_use.root / "../image.json", fs::file_time_type::clock::now() - std::chrono::days{8});
  build("app.tar", "3");
  EXPECT_FALSE(exists(first));
  EXPECT_TRUE(exists(other) && exists(in_use.root));
}

TEST_F(Unpacking, ADamagedCopyOnTheShelfIsNotUsed) {
  const fs::path archive = folder_ / "app.tar";
  write_file(archive, tar_of(as_docker_saves({{{"a", "1"}}})));
  const auto obtain = [&] {
    UnpackedImage got = obtain_image(archive, digest_of_image(archive), folder_ / "shelf", folder_ / "own",
                                     FileOwners::kDropped);
    EXPECT_EQ(read_file(got.root / "a") + got.image.user, "133");
    EXPECT_FALSE(exists(got.root / "b"));
    return got;
  };
  const fs::path root = obtain().root;
  for (const char* const name : {"a", "b", "../image.json"}) {
    write_file(root / name, "2");
    EXPECT_EQ(obtain().root, root);
  }
  fs::remove_all(root);
  const UnpackedImage in_use = obtain();
  write_file(root / "a", "2");
  EXPECT_NE(obtain().root, root);
  EXPECT_TRUE(exists(root / "a"));
}

TEST_F(Unpacking, AUserIsLookedUpInTheImage) {
  unpack(tar_of(as_docker_saves({{{"etc/passwd", "short\nweb:x:33:34::/srv:/bin/sh\ntwin:x:33:35:::\n"},
                                  {"etc/group", "logs:x:4:other,web\nwebs:x:5:webs\n"}}})));
  const auto ids_of = [&](std::string_view wanted) {
    const ImageAccount found = find_account(RootFolder{root_}, wanted);
    return fmt::format("{} {} [{}] {}", found.user, found.group, fmt::join(found.other_groups, ","),
                       found.home);
  };
  for (const char* const root : {"", "root", "0:0"}) EXPECT_EQ(ids_of(root), "0 0 [] /");
  for (const char* const web : {"web", "33"}) EXPECT_EQ(ids_of(web), "33 34 [4] /srv");
  EXPECT_EQ(ids_of("twin"), "33 35 [] /");
  EXPECT_EQ(ids_of("web:logs"), "33 4 [] /srv");
  EXPECT_EQ(ids_of("1000:7"), "1000 7 [] /");
  for (const char* const unknown : {"ghost", "short", "web:ghost", "-1", "4294967295"})
    EXPECT_THROW(ids_of(unknown), InputError) << unknown;
}

}  // namespace
}  // namespace skein
