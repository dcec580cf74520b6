#pragma once

#include <cstdio>
#include <string>
#include <string_view>

#include "base/file_descriptor.hh"
#include "base/process.hh"

namespace skein {

// Files that hold a key, packed for the standard input of a command on another machine. A terminal may be in
// the way, as with `ssh -tt`. That changes binary data, passes on no end of file, and echoes what it is sent.
// So the parcel is short lines of text with an end mark, and no line that quotes it may be shown.
class KeyParcel {
 public:
  // A shell command that reads a parcel to its end, and writes what was packed.
  static constexpr const char* kUnpack = "sed -n -e '/^#-/q' -e 's/^#//p' | base64 -d";

  // Packs the output of a shell command.
  explicit KeyParcel(const std::string& command);

  // A new file with the parcel.
  FileDescriptor open() const;
  // Whether the line has some of the parcel. An echo can be cut anywhere, or be mixed with other output.
  bool is_quoted_in(std::string_view line) const;

 private:
  std::string text_;
};

// Passes what a child writes on to a stream of this process, but for the lines that quote a parcel.
class CensoredStream {
 public:
  CensoredStream(const KeyParcel& parcel, FILE* shown);

  // For the child.
  int inlet() const { return pipe_.write.get(); }
  // Neither waits. The first keeps an unfinished line back.
  void pass_on();
  void finish();

 private:
  const KeyParcel& parcel_;
  FILE* shown_;
  PipeEnds pipe_ = make_pipe();
  std::string unshown_;
};

}  // namespace skein
