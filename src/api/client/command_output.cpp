#include "api/client/command_output.hpp"

#include "api/client/text_table.hpp"
#include "api/common/api_json.hpp"

namespace crossflow {

void CommandOutput::print_text(std::string_view text) {
  progress_.clear_line();
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    if (!outcome_) std::perror("crossflow: error: cannot write to standard output");
    outcome_ = outcome_.value_or(ErrorCode::Io);
  }
}

void CommandOutput::print_notice(const std::string& text) {
  progress_.clear_line();
  std::fputs(fmt::format("crossflow: {}\n", mask_control_characters(text)).c_str(), stderr);
}

void CommandOutput::print_error(const Error& error) {
  progress_.clear_line();
  outcome_ = outcome_.value_or(error.code);
  if (prints_json_) print_text(encode_json(error));
  print_notice("error: " + error.message);
}

void CommandOutput::print_if_error(const Result<>& result) {
  if (!result) print_error(result.error());
}

}  // namespace crossflow
