#include "ground/releases/line_sorter.hpp"

#include <algorithm>
#include <map>
#include <optional>

#include "base/core/posix.hpp"

namespace crossflow {
namespace {

/// A terabyte of lines then has four levels, and needs fewer than 128 descriptors.
constexpr std::size_t kMaxRunCountPerLevel = 31;

struct LineHeader {
  WallTime time;
  std::size_t size = 0;
};

tl::unexpected<Error> make_file_error(std::string_view action) {
  return make_errno_error(ErrorCode::Io, "cannot {} a temporary file; --since needs none", action);
}

Result<std::optional<TimedLine>> read_line(std::FILE* file) {
  LineHeader header;
  if (std::fread(&header, sizeof(header), 1, file) != 1) {
    if (std::ferror(file) != 0) return make_file_error("read");
    return std::nullopt;
  }
  TimedLine line{header.time, std::string(header.size, '\0')};
  if (std::fread(line.text.data(), 1, header.size, file) != header.size) return make_file_error("read");
  return line;
}

}  // namespace

Result<> LineSorter::add_line(TimedLine line) {
  used_bytes_ += sizeof(line) + line.text.size();
  lines_.push_back(std::move(line));
  if (used_bytes_ < buffer_bytes_) return {};

  Run run;
  run.file.reset(std::tmpfile());
  if (!run.file) return make_file_error("create");
  std::size_t kept_count = runs_.size();
  for (; kept_count >= kMaxRunCountPerLevel && runs_[kept_count - kMaxRunCountPerLevel].level == run.level; ++run.level)
    kept_count -= kMaxRunCountPerLevel;
  std::FILE* const file = run.file.get();
  RETURN_IF_ERROR(merge_lines(kept_count, [&](const TimedLine& next) {
    const LineHeader header{next.time, next.text.size()};
    std::fwrite(&header, sizeof(header), 1, file);
    std::fwrite(next.text.data(), 1, header.size, file);
  }));
  if (std::ferror(file) != 0 || std::fseek(file, 0, SEEK_SET) != 0) return make_file_error("write");
  runs_.push_back(std::move(run));
  return {};
}

Result<> LineSorter::drain_lines(const std::function<void(const TimedLine&)>& visit) { return merge_lines(0, visit); }

Result<> LineSorter::merge_lines(std::size_t first_run_index, const std::function<void(const TimedLine&)>& visit) {
  std::ranges::sort(lines_, std::greater());
  // The next line of each run, and of the buffer, whose file is null.
  std::multimap<TimedLine, std::FILE*> heads;
  const auto advance_source = [&](std::FILE* file) -> Result<> {
    if (file != nullptr) {
      ASSIGN_OR_RETURN(auto line, read_line(file));
      if (line) heads.emplace(std::move(*line), file);
    } else if (!lines_.empty()) {
      heads.emplace(std::move(lines_.back()), nullptr);
      lines_.pop_back();
    }
    return {};
  };
  RETURN_IF_ERROR(advance_source(nullptr));
  for (std::size_t index = first_run_index; index < runs_.size(); ++index)
    RETURN_IF_ERROR(advance_source(runs_[index].file.get()));
  while (!heads.empty()) {
    const auto head = heads.extract(heads.begin());
    visit(head.key());
    RETURN_IF_ERROR(advance_source(head.mapped()));
  }
  runs_.resize(first_run_index);
  used_bytes_ = 0;
  return {};
}

}  // namespace crossflow
