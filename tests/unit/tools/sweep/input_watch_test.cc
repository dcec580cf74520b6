#include "tools/sweep/input_watch.hh"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <xxhash.h>

#include "base/errors.hh"
#include "base/files.hh"
#include "support/scratch_folder.hh"
#include "tools/client/result_folder.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

class WatchedSweep : public testing::Test {
 protected:
  // One `skein sweep`, whose runs are only acted out.
  struct Command {
    Command(const fs::path& work, const fs::path& out, const std::vector<std::string>& ignored)
        : plan(work / "s.toml", {}, {}, {1, 2}, false), folder(out), watch(plan, folder, ignored) {}

    ChangedFiles run(
        size_t at, const std::function<void()>& meanwhile = [] {}) {
      const PlannedRun& run = plan.runs()[at];
      watch.note_start(run);
      meanwhile();
      ChangedFiles changed = watch.note_end(run);
      fs::create_directory(folder.new_draft(run.name));
      folder.keep(run.name);
      write_file(folder.result(run.name) / "summary.json", "{}");
      return changed;
    }

    size_t outdated(bool redo = false) {
      std::vector<InputWatch::Result> results;
      for (const PlannedRun& run : plan.runs()) {
        if (folder.is_finished(run.name)) results.push_back({&run});
      }
      return watch.outdated(results, redo).size();
    }

    SweepPlan plan;
    SweepFolder folder;
    InputWatch watch;
  };

  void SetUp() override {
    write_scenario("");
    put("conf", "a");
  }

  void write_scenario(const std::string& app_keys) {
    put("s.toml", R"(duration = "1 s"
        shells = [{ name = "s", altitude = "1000 km", inclination = 60, planes = 24, per_plane = 24 }]
        endpoints = [{ name = "e", lat = 47, lon = 7 }]
        [[apps]]
        on = "e"
        command = "true"
        )" + app_keys);
  }

  void put(const fs::path& name, std::string_view bytes) {
    fs::create_directories((work_ / name).parent_path());
    write_file(work_ / name, bytes);
  }

  // The kernel's clock for files ticks every few milliseconds.
  void let_file_clock_tick() {
    const auto now = fs::file_time_type::clock::now();
    do write_file(scratch_.path() / "tick", "x");
    while (fs::last_write_time(scratch_.path() / "tick") <= now);
  }

  Command sweep(const std::vector<std::string>& ignored = {}) { return {work_, out_, ignored}; }

  std::string refusal(const std::vector<std::string>& ignored = {}) {
    try {
      EXPECT_EQ(sweep(ignored).outdated(), 0);
      return "";
    } catch (const InputError& error) {
      return error.what();
    }
  }

  ScratchFolder scratch_;
  fs::path work_ = scratch_.path() / "work", out_ = work_ / "study";
};

TEST_F(WatchedSweep, AnyChangeInTheFolderIsRefusedUntilItIsUndone) {
  const std::vector<std::string> names{"conf", "empty", ".env", "x/y/in 2", "caf\xe9\n"};
  for (const std::string& name : names) put(name, name == "empty" ? "" : "a");
  EXPECT_THAT(sweep().run(0), testing::IsEmpty());
  for (const std::string& name : names) {
    const std::string old = read_file(work_ / name);
    put(name, "b");
    EXPECT_THAT(refusal(), testing::HasSubstr(name.substr(0, 4)));
    fs::remove(work_ / name);
    EXPECT_NE(refusal(), "");
    put(name, old);
    EXPECT_EQ(refusal(), "");
  }
  put("x/new", "");
  EXPECT_THAT(refusal(), testing::HasSubstr("x/new"));
  fs::remove(work_ / "x/new");
  fs::permissions(work_ / "conf", fs::perms::owner_exec, fs::perm_options::add);
  EXPECT_NE(refusal(), "");
  EXPECT_EQ(sweep().outdated(true), 1);
}

TEST_F(WatchedSweep, LinksAreFollowedAndMayLoop) {
  for (const char* name : {"../lib/a", "../file", "v1/p", "v2/p"}) put(name, name);
  for (const auto& [target, link] :
       {std::pair{"../lib", "lib"}, {"../file", "file"}, {"v1", "now"}, {".", "self"}, {"/proc", "proc"}})
    fs::create_symlink(target, work_ / link);
  sweep().run(0);
  EXPECT_EQ(refusal(), "");
  for (const char* name : {"../lib/a", "../file"}) put(name, "b");
  fs::remove(work_ / "now");
  fs::create_symlink("v2", work_ / "now");
  EXPECT_THAT(refusal(), testing::StartsWith(R"("file", "lib/a", "now", which)"));
}

TEST_F(WatchedSweep, SkeinsOwnOutputsAreAsideButNoFileBesideThem) {
  put("shared/app", "a");
  put("result/app", "a");
  sweep().run(0);
  write_result_folder(work_ / "result",
                      [](const fs::path& draft) { write_file(draft / "summary.json", "{}"); });
  for (const char* other : {"second", "shared", "."}) Command{work_, work_ / other, {}}.run(0);
  for (const char* name : {"study/figure.png", "lab/c.toml", "lab/c.keys/authority.pem", "lab/c.keys/h0.pem",
                           "lab/h0.log", "lab/h0/store/layout-2", ".git/index"})
    put(name, "a");
  put("lab/c.toml", "credentials = 'c.keys'\nhosts = [{ name = 'h0', address = '127.0.0.1' }]");
  write_scenario("# A comment.");
  EXPECT_EQ(refusal(), "");
  for (const char* name : {"shared/app", "result/app", "lab/app"}) put(name, "b");
  EXPECT_THAT(refusal(), testing::StartsWith(R"("lab/app", "result/app", "shared/app", which)"));
}

TEST_F(WatchedSweep, TheUsersFileInAnotherSweepsFolderIsWatched) {
  Command{work_, work_ / "pilot", {}}.run(0);
  put("pilot/fitted", "a");
  sweep().run(0);
  put("pilot/fitted", "b");
  EXPECT_THAT(refusal(), testing::StartsWith(R"("pilot/fitted", which)"));
}

TEST_F(WatchedSweep, AnOpenEditorIsNoChange) {
  const auto open_editors = [&] {
    for (const char* name : {".s.toml.swp", "lib/.a.swo", "s.toml~", "#s.toml#", ".~lock.t.csv#"})
      put(name, "a");
    fs::create_symlink("me@here.1", work_ / ".#s.toml");
  };
  EXPECT_THAT(sweep().run(0, open_editors), testing::IsEmpty());
  EXPECT_EQ(refusal(), "");
}

TEST_F(WatchedSweep, PythonsCacheIsNoChange) {
  EXPECT_THAT(sweep().run(0, [&] { put("__pycache__/a.pyc", "a"); }), testing::IsEmpty());
  EXPECT_EQ(refusal(), "");
}

TEST_F(WatchedSweep, APathThatIsIgnoredSparesNoNamesake) {
  put("lib/conf", "a");
  sweep().run(0);
  for (const char* name : {"conf", "lib/conf"}) put(name, "b");
  for (const std::string& path : {std::string{"./conf"}, (work_ / "conf").string()})
    EXPECT_THAT(refusal({path}), testing::StartsWith(R"("lib/conf", which)"));
  EXPECT_EQ(refusal({"conf"}), "");
}

TEST_F(WatchedSweep, InputsAreWatchedWhereverTheyAreAndWhateverIsIgnored) {
  for (const char* name : {"../lib/a", "../tool", "notes"}) put(name, "a");
  write_scenario(fmt::format("inputs = ['../lib/', '{}', './conf']", (scratch_.path() / "tool").string()));
  sweep({"*"}).run(0);
  put("notes", "b");
  EXPECT_EQ(refusal({"*"}), "");
  for (const char* name : {"../lib/a", "../tool", "conf"}) {
    put(name, "b");
    EXPECT_THAT(refusal({"*"}), testing::HasSubstr(fs::path{name}.filename().string() + '"'));
    put(name, "a");
  }
  write_scenario("inputs = 'typo'");
  EXPECT_THAT(refusal(), testing::HasSubstr("there is no"));
}

TEST_F(WatchedSweep, AResultsFileIsWatchedIfItIsAnInput) {
  const auto write_result = [&](std::string_view bytes) {
    write_result_folder(work_ / "result", [&](const fs::path& draft) {
      for (const char* name : {"summary.json", "links.csv"}) write_file(draft / name, bytes);
    });
  };
  write_result("a");
  write_scenario("inputs = 'result/links.csv'");
  sweep().run(0);
  write_result("b");
  EXPECT_THAT(refusal(), testing::StartsWith(R"("result/links.csv", which)"));
}

TEST_F(WatchedSweep, ARunThatWasNotGivenAFileIsNotReusedOnceOthersAre) {
  put("../tool", "a");
  const std::string name = sweep().plan.runs()[0].name;
  sweep({"conf"}).run(0);
  EXPECT_THAT(refusal(), testing::StartsWith(R"("conf", which)"));
  write_scenario("inputs = '../tool'");
  EXPECT_NE(sweep().plan.runs()[0].name, name);
}

TEST_F(WatchedSweep, RunsFromAChangeOnAreLeftOutAndAreDoneAgainOnlyIfItMatters) {
  {
    Command command = sweep();
    EXPECT_THAT(command.run(0, [&] { put("conf", "b"); }), testing::ElementsAre("conf"));
    EXPECT_THAT(command.run(1), testing::ElementsAre("conf"));
  }
  EXPECT_EQ(sweep().outdated(), 1);
  EXPECT_EQ(sweep({"con?"}).outdated(), 0);
  put("conf", "a");
  EXPECT_EQ(sweep().outdated(), 2);
}

TEST_F(WatchedSweep, AChangeThatIsUndoneWithinARunLeavesOutOnlyThatRun) {
  Command command = sweep();
  const auto there_and_back = [&] {
    let_file_clock_tick();
    for (const char* bytes : {"b", "a"}) put("conf", bytes);
  };
  EXPECT_THAT(command.run(0, there_and_back), testing::ElementsAre("conf"));
  EXPECT_THAT(command.run(1), testing::IsEmpty());
}

TEST_F(WatchedSweep, ARunThatWasLeftOutStaysOutWhenItsSecondTryIsInterrupted) {
  sweep().run(0, [&] { put("conf", "b"); });
  {
    Command killed = sweep();
    killed.watch.note_start(killed.plan.runs()[0]);
  }
  EXPECT_EQ(sweep().outdated(), 1);
}

TEST_F(WatchedSweep, ATryThatOutlivedItsSweepCountsOnlyIfNothingWasWrittenSince) {
  const auto is_current = [&] {
    Command command = sweep();
    return command.watch.is_current(command.plan.runs()[0]);
  };
  {
    Command killed = sweep();
    killed.watch.note_start(killed.plan.runs()[0]);
  }
  EXPECT_TRUE(is_current());
  let_file_clock_tick();
  fs::remove(work_ / "conf");
  EXPECT_FALSE(is_current());
  put("conf", "a");
  EXPECT_FALSE(is_current());
}

TEST_F(WatchedSweep, ACopyOfTheRunsAloneKnowsItsFiles) {
  sweep().run(0);
  fs::copy(work_, scratch_.path() / "copy", fs::copy_options::recursive);
  work_ = scratch_.path() / "copy";
  out_ = work_ / "study";
  fs::remove_all(out_ / SweepFolder::kWatch);
  EXPECT_EQ(refusal(), "");
  put("conf", "b");
  EXPECT_NE(refusal(), "");
}

TEST_F(WatchedSweep, AFileTooLargeToReadIsKnownByItsTimes) {
  fs::resize_file(work_ / "conf", uintmax_t{1} << 30);
  sweep().run(0);
  EXPECT_EQ(refusal(), "");
  let_file_clock_tick();
  const fs::file_time_type written = fs::last_write_time(work_ / "conf");
  put("conf", "b");
  fs::resize_file(work_ / "conf", uintmax_t{1} << 30);
  fs::last_write_time(work_ / "conf", written);
  EXPECT_NE(refusal(), "");
}

TEST_F(WatchedSweep, ARunWhoseFilesAreUnknownIsDoneAgain) {
  sweep().run(0);
  fs::remove(fs::directory_iterator(out_ / "runs")->path() / ".skein.files");
  EXPECT_EQ(sweep().outdated(), 1);
}

TEST_F(WatchedSweep, AWholeResultIsWatchedIfItIsAnInput) {
  const auto write_result = [&](const char* name) {
    write_result_folder(work_ / "result", [&](const fs::path& draft) {
      write_file(draft / "summary.json", "{}");
      fs::create_directory(draft / "apps");
      write_file(draft / "apps" / name, "a");
    });
  };
  write_result("first");
  write_scenario("inputs = 'result'");
  sweep().run(0);
  write_result("second");
  EXPECT_THAT(refusal(), testing::HasSubstr(R"("result/apps/first", "result/apps/second")"));
}

TEST_F(WatchedSweep, AnOldResultsListHidesNoFileOfTheUsers) {
  write_result_folder(work_, [&](const fs::path& draft) {
    write_file(draft / "summary.json", "{}");
    fs::create_directory(draft / "apps");
  });
  let_file_clock_tick();
  for (const char* name : {"apps/probe", "summary.json"}) put(name, "gain = 1");
  sweep().run(0);
  for (const char* name : {"apps/probe", "summary.json"}) put(name, "gain = 2");
  EXPECT_THAT(refusal(), testing::StartsWith(R"("apps/probe", "summary.json", which)"));
}

TEST_F(WatchedSweep, ItsOwnResultsAreNoInputs) {
  put(out_ / "notes", "a");
  write_scenario("inputs = '.'");
  for (const size_t run : {0, 1}) EXPECT_THAT(sweep().run(run), testing::IsEmpty());
  EXPECT_EQ(refusal(), "");
}

TEST_F(WatchedSweep, NoFileIsSkeinsByItsNameAlone) {
  const std::vector<std::string> names{".skeinrc", "study/probe", "study/runs/probe",
                                       "tls.keys/authority.pem", "tls.toml"};
  for (const std::string& name : names) put(name, "gain = 1");
  sweep().run(0);
  for (const std::string& name : names) put(name, "gain = 2");
  EXPECT_THAT(refusal(), testing::StartsWith(fmt::format("\"{}\"", fmt::join(names, "\", \""))));
}

}  // namespace
}  // namespace skein
