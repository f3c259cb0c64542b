// `crossflow keys rotate-ca`. Each step publishes first and then records, so that it can be repeated after any failure.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "api/client/remote_status.hpp"
#include "api/client/text_table.hpp"
#include "base/crypto/pem_file.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"
#include "fleet/authority/key_directory.hpp"
#include "fleet/publishing/fleet_commands.hpp"
#include "fleet/publishing/policy_client.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

class AuthorityReplacement {
 public:
  AuthorityReplacement(const FleetOptions& options, bool is_forced)
      : directory_(options.key_directory),
        is_forced_(is_forced),
        client_(options.socket_path, kPublishingTimeout),
        printer_{options.prints_json} {}

  Result<> run_step(std::string_view step) {
    ASSIGN_OR_RETURN(const FileDescriptor lock, lock_key_directory(directory_, /*is_exclusive=*/true));
    ASSIGN_OR_RETURN(issued_keys_, list_issued_keys(directory_));
    ASSIGN_OR_RETURN(
        const AuthorityChain recorded,
        read_certificate_file(get_credential_files(directory_, "ca").certificate).and_then(parse_authority_chain));
    const std::unique_ptr<SignatureVerifier> verifier = make_signature_verifier(recorded);
    ASSIGN_OR_RETURN(report_, fetch_report(client_));
    ASSIGN_OR_RETURN(PolicyReplica replica, fetch_replica(client_, *verifier));
    chain_ = *replica.get_authority_changes().get_verifier().get_authorities();
    printer_.json = {{"ca_id", nullptr}, {"ca_step", nullptr}, {"kept_settings", Json::array()}};
    RETURN_IF_ERROR(step == "stage"    ? stage_successor()
                    : step == "switch" ? switch_to_successor()
                                       : retire_predecessors(replica));
    const AuthorityStatus status = chain_.get_status();
    const std::string_view step_name = get_authority_step_name(static_cast<std::size_t>(status.step));
    printer_.json["ca_id"] = format_short_hash(status.newest_id);
    printer_.json["ca_step"] = step_name;
    printer_.add_line(fmt::format("Replacement by CA {:016x}: {}", status.newest_id, step_name));
    printer_.finish(report_);
    return {};
  }

 private:
  [[nodiscard]] std::uint32_t get_newest_index() const {
    return static_cast<std::uint32_t>(chain_.certificates.size() - 1);
  }

  Result<> post_change(std::span<const Bytes> documents) {
    // The catalog's order keeps two key directories from staging different successors.
    return post_documents(client_, "/v1/fleet/policy-log", documents).map_error([](const Error& error) {
      if (error.code == ErrorCode::Conflict) return error;
      return Error{error.code,
                   "the step is not confirmed; repeat it through a ground node with its catalog: " + error.message};
    });
  }

  Result<> stage_successor() {
    const AuthorityStatus status = chain_.get_status();
    if (status.step == AuthorityStep::Switched)
      return make_error(ErrorCode::Conflict, "the fleet has switched to CA {:016x}; run 'retire' first",
                        status.newest_id);
    ASSIGN_OR_RETURN(const KeyDirectory keys, KeyDirectory::open(directory_));
    const std::uint32_t index = chain_.current_index + 1;
    if (keys.get_authority().get_chain().current_index + 1 != index)
      return make_error(ErrorCode::Conflict, "{} lacks the key of the fleet's current CA", directory_);
    if (status.step == AuthorityStep::Staged && keys.get_authority().get_chain().certificates.size() == index &&
        !load_newest_authority(directory_, chain_)) {
      return make_error(ErrorCode::Conflict,
                        "another key directory has staged CA {:016x}; continue there, or if you have no such "
                        "directory, ca.key is stolen",
                        status.newest_id);
    }
    if (status.step != AuthorityStep::Staged) {
      ASSIGN_OR_RETURN(const Bytes certificate, keys.prepare_successor());
      RETURN_IF_ERROR(chain_.add_successor(certificate));
      if (get_newest_index() != index)
        return make_error(ErrorCode::Conflict, "next-ca.key in {} is that of an earlier replacement; remove it",
                          directory_);
    }
    RETURN_IF_ERROR(
        post_change(std::array{sign_staging(get_signer(keys.get_authority()), index, chain_.certificates[index])}));
    RETURN_IF_ERROR(record_authorities(directory_, chain_));
    fmt::print(stderr, "crossflow: note: back up next-ca.key now, because no other key can succeed this CA\n");
    return {};
  }

  Result<> switch_to_successor() {
    if (get_newest_index() == 0) return make_error(ErrorCode::Conflict, "no CA is staged; run 'stage' first");
    ASSIGN_OR_RETURN(const CertificateAuthority authority, load_newest_authority(directory_, chain_));
    // A repetition only completes the files, which must not depend on the nodes.
    if (chain_.current_index < get_newest_index()) RETURN_IF_ERROR(check_nodes(/*needs_certificates=*/false));
    // If the CA was staged before the launch, ca.crt can be the only record of that.
    RETURN_IF_ERROR(
        post_change(std::array{sign_staging(get_signer(authority), get_newest_index(), chain_.certificates.back()),
                               sign_switch(get_signer(authority), get_newest_index())}));
    chain_ = authority.get_chain();
    RETURN_IF_ERROR(install_authority(directory_, authority));
    fmt::print(stderr, "crossflow: note: give the new ca.crt to tenants before a ground node gets a new certificate\n");
    return {};
  }

  Result<> retire_predecessors(PolicyReplica& replica) {
    if (chain_.current_index == 0 || chain_.current_index < get_newest_index())
      return make_error(ErrorCode::Conflict, "the fleet has not switched to a new CA; run 'stage' and 'switch' first");
    ASSIGN_OR_RETURN(const CertificateAuthority authority, load_newest_authority(directory_, chain_));
    ASSIGN_OR_RETURN(const auto signer, authority.issue_revocation_signer());
    RETURN_IF_ERROR(check_nodes(/*needs_certificates=*/true));
    std::map<NodeId, std::string> revoked_names = replica.get_revocations();
    std::set<Digest> kept_hashes;  // Also of revoked certificates, whose earlier releases stay valid.
    for (const auto& [subject, is_revoked, certificate] : issued_keys_) {
      kept_hashes.insert(compute_sha256(certificate));
      if (is_revoked) revoked_names.emplace(subject.identity.id, subject.identity.name);
    }
    if (kept_hashes.empty()) return make_error(ErrorCode::InvalidArgument, "{}/issued has no certificate", directory_);
    if (chain_.retired_count == chain_.current_index) revoked_names.clear();  // The first retirement has signed them.
    std::vector<Bytes> documents;
    documents.reserve(revoked_names.size());
    for (const auto& [id, name] : revoked_names)
      documents.push_back(
          sign_revocation(*signer, {.id = id, .name = name}, replica.get_min_plan_version(), draw_secure_seed()));
    std::ranges::move(sign_retirement(get_signer(authority), chain_.current_index, kept_hashes),
                      std::back_inserter(documents));
    ASSIGN_OR_RETURN(const auto kept_settings, keep_removed_settings(*signer, report_, replica, documents));
    const std::string plan_chunk = client_.send_get("/v1/fleet/plan-chunks?index=0").value_or("");
    RETURN_IF_ERROR(post_change(documents));
    const SignatureVerifier& verifier = replica.get_authority_changes().get_verifier();
    if (has_retired_signer(verifier, as_byte_view(plan_chunk))) {
      fmt::print(stderr,
                 "crossflow: warning: issued/ lacks the signer of the contact plan; nodes keep its contacts until "
                 "'crossflow plan publish'\n");
    }
    chain_ = *verifier.get_authorities();
    RETURN_IF_ERROR(install_authority(directory_, authority));
    RETURN_IF_ERROR(record_authorities(directory_, chain_));
    // The retired CA's key file has the installation key.
    ASSIGN_OR_RETURN(const KeyDirectory keys, KeyDirectory::open(directory_));
    RETURN_IF_ERROR(keys.replace_installation_key({}, /*is_retirement=*/true));
    printer_.add_kept_settings(kept_settings);
    fmt::print(stderr,
               "crossflow: note: destroy previous-ca.key, and give the new ca.crt to tenants and to each node that you "
               "install\n");
    return {};
  }

  static AuthoritySigner get_signer(const CertificateAuthority& authority) {
    return std::bind_front(&CertificateAuthority::sign_change, authority);
  }

  /// Fails with the names of the nodes that may lose their links. One that is only out of contact catches up later.
  Result<> check_nodes(bool needs_certificates) {
    if (is_forced_) return {};
    ASSIGN_OR_RETURN(const Json telemetry, client_.send_get("/v1/fleet/nodes").and_then(parse_json_object));
    std::set<NodeId> revoked_ids;
    for (const Json& revoked : report_.at("revoked")) revoked_ids.insert(revoked.at("id").get<NodeId>());
    std::set<std::pair<NodeId, std::string>> issued;
    std::set<std::string> silent_names;
    for (const auto& [subject, is_revoked, certificate] : issued_keys_) {
      const NodeIdentity& identity = subject.identity;
      issued.emplace(identity.id, identity.name);
      if (!subject.is_operator && !is_revoked && !revoked_ids.contains(identity.id)) silent_names.insert(identity.name);
    }
    constexpr std::string_view kCopyAdvice = "copy these certificates to issued/ID.crt";
    std::map<std::string_view, std::set<std::string>> names_by_cause;
    for (const Json& node : telemetry.at("nodes")) {
      const std::string name = mask_control_characters(format_cell(node.at("name")));
      silent_names.erase(name);
      if (node.value("ca_step", "unsupported") == "unsupported") names_by_cause["upgrade these nodes"].insert(name);
      if (needs_certificates && !issued.contains({node.at("id"), name})) names_by_cause[kCopyAdvice].insert(name);
    }
    for (const Json& revoked : report_.at("revoked")) {  // A former ground node's releases need its certificate.
      if (needs_certificates && !issued.contains({revoked.at("id"), revoked.at("name")}))
        names_by_cause[kCopyAdvice].insert(format_cell(revoked.at("name")));
    }
    if (!silent_names.empty()) names_by_cause["these have never reported their version"] = silent_names;
    if (names_by_cause.empty()) return {};
    std::string causes;
    for (const auto& [cause, names] : names_by_cause) causes += fmt::format("{}: {}; ", cause, fmt::join(names, " "));
    return make_error(ErrorCode::Conflict,
                      "this step could cut nodes off or void their releases: {}or revoke them, or add --force", causes);
  }

  const std::string directory_;
  const bool is_forced_;
  HttpClient client_;
  ResultPrinter printer_;
  std::vector<IssuedKey> issued_keys_;
  Json report_;
  AuthorityChain chain_;  // That of ca.crt, with the changes that the node has.
};

}  // namespace

Result<> replace_authority(const FleetOptions& options, std::string_view step, bool is_forced) {
  return AuthorityReplacement(options, is_forced).run_step(step);
}

}  // namespace crossflow
