#include "base/crypto/authority_chain.hpp"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <sstream>

#include "base/crypto/sha256.hpp"
#include "base/crypto/x509_verifier.hpp"

namespace crossflow {
namespace {

// Lines after the certificates of ca.crt, which PEM readers ignore. The highest number applies.
constexpr std::string_view kCurrentLabel = "Current-CA:";
constexpr std::string_view kRetiredLabel = "Retired-CAs:";
constexpr std::string_view kKeptLabel = "Kept:";

}  // namespace

Result<> AuthorityChain::add_successor(ByteView certificate) {
  if (std::ranges::count(certificates, to_bytes(certificate)) > 0) return {};
  if (certificates.size() == kMaxAuthorityCount)
    return make_error(ErrorCode::InvalidArgument, "a fleet has at most {} successive CAs", kMaxAuthorityCount);
  ASSIGN_OR_RETURN(const auto successor, parse_certificate_der(certificate));
  ASSIGN_OR_RETURN(const auto newest, parse_certificate_der(certificates.back()));
  if (X509_check_ca(successor.get()) != 1 || X509_verify(successor.get(), X509_get0_pubkey(newest.get())) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::Unauthenticated, "the certificate is not that of a successor of CA {:016x}",
                      get_status().newest_id);
  }
  certificates.push_back(to_bytes(certificate));
  return {};
}

void AuthorityChain::add_successors(std::span<const Bytes> successors) {
  for (const Bytes& certificate : successors) std::ignore = add_successor(certificate);
}

Result<> AuthorityChain::verify_change(std::size_t index, ByteView message, ByteView signature) const {
  if (index >= certificates.size())
    return make_error(ErrorCode::Unauthenticated, "the change is signed by CA number {}, which is not staged", index);
  ASSIGN_OR_RETURN(const auto certificate, parse_certificate_der(certificates[index]));
  EVP_PKEY* const key = X509_get0_pubkey(certificate.get());
  if (key != nullptr && is_signature_valid(*key, SignaturePurpose::AuthorityChange, message, signature)) return {};
  return make_error(ErrorCode::Unauthenticated, "the change is not signed by this fleet's CA number {}", index);
}

AuthorityStatus AuthorityChain::get_status() const {
  using enum AuthorityStep;
  const AuthorityStep completed_step = current_index == 0 ? Original : Retired;
  const AuthorityStep current_step = retired_count < current_index ? Switched : completed_step;
  return {current_index + 1 < certificates.size() ? Staged : current_step,
          boost::endian::load_big_u64(compute_sha256(certificates.back()).data())};
}

std::string AuthorityChain::format_additions(const AuthorityChain& earlier) const {
  std::string text;
  for (std::size_t index = earlier.certificates.size(); index < certificates.size(); ++index)
    text += format_certificate_pem(*parse_certificate_der(certificates[index]).value());
  if (current_index > earlier.current_index) text += fmt::format("{} {}\n", kCurrentLabel, current_index);
  for (const Digest& hash : kept_hashes) {
    if (!earlier.kept_hashes.contains(hash)) text += fmt::format("{} {}\n", kKeptLabel, to_hex(hash));
  }
  if (retired_count > earlier.retired_count) text += fmt::format("{} {}\n", kRetiredLabel, retired_count);
  return text;
}

Result<AuthorityChain> parse_authority_chain(const std::string& text) {
  ASSIGN_OR_RETURN(const std::vector<Bytes> certificates, parse_certificates_pem(text));
  AuthorityChain chain{{certificates.front()}};
  for (const Bytes& certificate : certificates) {
    if (const Result<> added = chain.add_successor(certificate); !added) {
      return make_error(ErrorCode::InvalidArgument,
                        "the CA file has a second CA: {}; remove it, and replace a CA with 'crossflow keys rotate-ca'",
                        added.error().message);
    }
  }
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string word;
    fields >> word;
    bool is_valid = true;
    if (word == kKeptLabel) {
      fields >> word;
      const Result<Digest> hash = parse_hex(word).and_then(to_digest);
      is_valid = hash.has_value();
      if (hash) chain.kept_hashes.insert(*hash);
    } else if (word == kCurrentLabel || word == kRetiredLabel) {
      std::uint32_t index = 0;
      is_valid = fields >> index && index < chain.certificates.size();
      chain.current_index = std::max(chain.current_index, index);
      if (word == kRetiredLabel) chain.retired_count = std::max(chain.retired_count, index);
    }
    if (!is_valid) return make_error(ErrorCode::InvalidArgument, "the CA file's line {:?} is damaged", line);
  }
  return chain;
}

Result<std::vector<std::string>> split_authority_files(const std::string& text) {
  constexpr std::string_view kPemStart = "-----BEGIN CERTIFICATE";
  std::vector<std::string> files(1);
  AuthorityChain chain;
  for (std::size_t start = 0, end = text.find(kPemStart); start < text.size(); start = end) {
    end = text.find(kPemStart, std::min(end, text.size()) + 1);
    const std::string section = text.substr(start, end - start);
    ASSIGN_OR_RETURN(const std::vector<Bytes> certificates, parse_certificates_pem(section));
    if (start == 0 || !chain.add_successor(certificates.front())) {
      chain = {certificates};
      if (start > 0) files.emplace_back();
    }
    files.back() += section;
  }
  return files;
}

}  // namespace crossflow
