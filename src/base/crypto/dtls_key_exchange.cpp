#include "base/crypto/dtls_key_exchange.hpp"

#include <openssl/err.h>

#include <limits>

#include "base/crypto/key_update.hpp"
#include "base/crypto/x509_verifier.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-crossflow-link-2";
constexpr long kWholeFlightMtu = 4096;  // FlightHandshake splits whole flights.

class DtlsKeyExchange final : public KeyExchange {
 public:
  DtlsKeyExchange(SSL_CTX& context, bool is_initiator, PeerAuthorizer authorizer)
      : connection_(own_object(SSL_new(&context))), authorizer_(std::move(authorizer)) {
    SSL* const connection = connection_.get();
    SSL_set_app_data(connection, this);
    SSL_set_bio(connection, own_object(BIO_new(BIO_s_mem())).release(), own_object(BIO_new(BIO_s_mem())).release());
    SSL_set_mtu(connection, kWholeFlightMtu);
    DTLS_set_timer_cb(connection, [](SSL*, unsigned) { return std::numeric_limits<unsigned>::max(); });
    (is_initiator ? SSL_set_connect_state : SSL_set_accept_state)(connection);
  }

  Step process_flight(ByteView flight) override {
    auto outcome = advance_handshake(flight);
    return {drain_memory_bio(*SSL_get_wbio(connection_.get())), std::move(outcome)};
  }

  static int verify_peer_certificate(X509_STORE_CTX* store_context, void*) {
    const auto* connection =
        static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store_context, SSL_get_ex_data_X509_STORE_CTX_idx()));
    auto& exchange = *static_cast<DtlsKeyExchange*>(SSL_get_app_data(connection));
    exchange.peer_certificates_ = {encode_certificate(*X509_STORE_CTX_get0_cert(store_context))};
    const STACK_OF(X509)* const presented = X509_STORE_CTX_get0_untrusted(store_context);  // Starts with that one.
    for (int index = 1; index < std::min<int>(sk_X509_num(presented), kMaxAuthorityCount); ++index)
      exchange.peer_certificates_.push_back(encode_certificate(*sk_X509_value(presented, index)));
    exchange.peer_ = exchange.authorizer_(exchange.peer_certificates_);
    if (exchange.peer_->has_value()) return 1;
    X509_STORE_CTX_set_error(store_context, X509_V_ERR_CERT_REJECTED);
    return 0;
  }

 private:
  Result<std::optional<SessionKeys>> advance_handshake(ByteView flight) {
    const int size = static_cast<int>(flight.size());
    CROSSFLOW_CHECK(size == 0 || BIO_write(SSL_get_rbio(connection_.get()), flight.data(), size) == size);
    ERR_clear_error();  // SSL_get_error() reads this thread's queue.
    const int status = SSL_do_handshake(connection_.get());
    if (status == 1) return export_session_keys();
    if (SSL_get_error(connection_.get(), status) == SSL_ERROR_WANT_READ) return std::nullopt;
    const bool is_refused = ERR_GET_REASON(ERR_peek_error()) == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE;
    const std::string reason = take_openssl_error();
    if (peer_) RETURN_IF_ERROR(*peer_);
    if (is_refused) return make_error(ErrorCode::Unauthenticated, "the peer refused this node's certificate");
    return make_error(ErrorCode::Unauthenticated, "the DTLS handshake failed: {}", reason);
  }

  Result<std::optional<SessionKeys>> export_session_keys() {
    CROSSFLOW_CHECK(peer_ && peer_->has_value());
    RETURN_IF_ERROR(authorizer_(peer_certificates_));  // Their CA may have been retired since an earlier flight.
    TrafficSecret keys[2];                             // The initiator sends with the first.
    CROSSFLOW_CHECK(SSL_export_keying_material(connection_.get(), reinterpret_cast<std::uint8_t*>(keys), sizeof keys,
                                               kExporterLabel.data(), kExporterLabel.size(), nullptr, 0, 0) == 1);
    const int send_index = SSL_is_server(connection_.get());
    SessionKeys session{**peer_, make_updating_cipher(keys[send_index]), make_updating_cipher(keys[1 - send_index])};
    OPENSSL_cleanse(keys, sizeof keys);
    return session;
  }

  OpensslPointer<SSL> connection_;
  PeerAuthorizer authorizer_;
  std::vector<Bytes> peer_certificates_;
  std::optional<Result<NodeIdentity>> peer_;  // Set once the peer's certificate has arrived.
};

}  // namespace

OpensslPointer<SSL_CTX> make_dtls_context(X509& certificate, EVP_PKEY& private_key, std::span<const Bytes> successors) {
  auto context = own_object(SSL_CTX_new(DTLS_method()));
  CROSSFLOW_CHECK(SSL_CTX_use_cert_and_key(context.get(), &certificate, &private_key, nullptr, 1) == 1);
  for (const Bytes& successor : successors)
    CROSSFLOW_CHECK(SSL_CTX_add1_chain_cert(context.get(), parse_certificate_der(successor).value().get()) == 1);
  CROSSFLOW_CHECK(SSL_CTX_set_min_proto_version(context.get(), DTLS1_2_VERSION) == 1);
  CROSSFLOW_CHECK(SSL_CTX_set_max_proto_version(context.get(), DTLS1_2_VERSION) == 1);
  CROSSFLOW_CHECK(SSL_CTX_set_cipher_list(context.get(), "ECDHE-ECDSA-AES256-GCM-SHA384") == 1);
  CROSSFLOW_CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") == 1);
  CROSSFLOW_CHECK(SSL_CTX_set1_sigalgs_list(context.get(), "ECDSA+SHA256") == 1);
  // Without resumption, every session checks the certificate against the current revocations.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context.get(), DtlsKeyExchange::verify_peer_certificate, nullptr);
  return context;
}

std::unique_ptr<KeyExchange> make_dtls_key_exchange(SSL_CTX& context, bool is_initiator, PeerAuthorizer authorizer) {
  return std::make_unique<DtlsKeyExchange>(context, is_initiator, std::move(authorizer));
}

}  // namespace crossflow
