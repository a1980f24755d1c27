//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! There are no certificates, names or expiry dates, so authentication needs no clock. The dialer
//! pins the listener's key. The listener learns the dialer's key and then authorizes it.

use std::io;
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use vfq_core::keys::{PublicKey, SecretKey, Signature};

/// The ALPN name, which carries the version of the wire protocol.
const PROTOCOL_NAME: &[u8] = b"vfq/5";

/// The DER bytes that precede the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410).
const KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[allow(deprecated, reason = "ring lacks a post-quantum key exchange, but builds without CMake")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
});

/// Returns the configuration of a dialer that accepts only `server_keys`, or any key with `None`.
pub fn build_client_config(
    key: &SecretKey,
    server_keys: Option<Vec<PublicKey>>,
) -> Arc<ClientConfig> {
    let resolver = AlwaysResolvesClientRawPublicKeys::new(build_certified_key(key));
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedKeyVerifier(server_keys)))
        .with_client_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
    config.enable_sni = false;
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Returns the configuration of a listener that requires proof of possession of any key.
pub fn build_server_config(key: &SecretKey) -> Arc<ServerConfig> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(build_certified_key(key));
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .with_client_cert_verifier(Arc::new(AnyKeyVerifier))
        .with_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// Returns the key that the peer proved in the completed handshake of `session`.
pub fn get_peer_key(session: &CommonState) -> io::Result<PublicKey> {
    let key_info = session.peer_certificates().and_then(<[_]>::first);
    key_info
        .ok_or(Error::NoCertificatesPresented)
        .and_then(parse_public_key)
        .map_err(io::Error::other)
}

/// Extracts the Ed25519 key from the `SubjectPublicKeyInfo` that a peer presented.
fn parse_public_key(key_info: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let bytes = key_info.strip_prefix(KEY_INFO_PREFIX).and_then(|bytes| bytes.try_into().ok());
    Ok(PublicKey(bytes.ok_or(CertificateError::BadEncoding)?))
}

fn build_certified_key(key: &SecretKey) -> Arc<CertifiedKey> {
    let key_info = [KEY_INFO_PREFIX, &key.public_key().0].concat();
    Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(HandshakeSigner(key.clone()))))
}

fn verify_handshake_signature(
    message: &[u8],
    key_info: &CertificateDer<'_>,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let (SignatureScheme::ED25519, Ok(bytes)) = (signed.scheme, signed.signature().try_into())
    else {
        return Err(CertificateError::BadSignature.into());
    };
    parse_public_key(key_info)?
        .verify_bytes(message, &Signature::from_bytes(bytes))
        .map_err(|_| CertificateError::BadSignature)?;
    Ok(HandshakeSignatureValid::assertion())
}

/// Signs handshakes with a party's enrolled key. A TLS 1.3 signature input starts with 64 spaces,
/// so it is never the digest of a signed structure or the text of a checkpoint.
#[derive(Debug, Clone)]
struct HandshakeSigner(SecretKey);

impl SigningKey for HandshakeSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for HandshakeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign_bytes(message).to_bytes().to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// The methods that rustls declares identically in its two verifier traits.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_handshake_signature(message, key_info, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedKeyVerifier(Option<Vec<PublicKey>>);

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let actual = parse_public_key(key_info)?;
        if let Some(expected) = self.0.as_ref().filter(|keys| !keys.contains(&actual)) {
            let expected = Vec::from_iter(expected.iter().map(PublicKey::to_string)).join(" or ");
            return Err(Error::General(format!("the peer has key {actual}, expected {expected}")));
        }
        Ok(ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

#[derive(Debug)]
struct AnyKeyVerifier;

impl ClientCertVerifier for AnyKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key_info).map(|_| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    /// Presents the public key of `claimed_key` but signs with another key.
    fn build_mismatched_key(claimed_key: &SecretKey) -> Arc<CertifiedKey> {
        let signer = Arc::new(HandshakeSigner(SecretKey::from_seed([9; 32])));
        Arc::new(CertifiedKey::new(build_certified_key(claimed_key).cert.clone(), signer))
    }

    async fn completes_handshake(client: ClientConfig, server: ServerConfig) -> bool {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let name = ServerName::try_from("vfq").unwrap();
        let (client, server) = tokio::join!(
            TlsConnector::from(Arc::new(client)).connect(name, client_stream),
            TlsAcceptor::from(Arc::new(server)).accept(server_stream),
        );
        client.is_ok() && server.is_ok()
    }

    #[tokio::test]
    async fn each_side_must_hold_the_secret_of_the_key_that_it_presents() {
        let [client_key, server_key] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let client =
            (*build_client_config(&client_key, Some(vec![server_key.public_key()]))).clone();
        let server = (*build_server_config(&server_key)).clone();
        assert!(completes_handshake(client.clone(), server.clone()).await);

        let mut mismatched_client = client.clone();
        mismatched_client.client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(build_mismatched_key(&client_key)));
        assert!(!completes_handshake(mismatched_client, server.clone()).await);

        let mut mismatched_server = server;
        mismatched_server.cert_resolver =
            Arc::new(AlwaysResolvesServerRawPublicKeys::new(build_mismatched_key(&server_key)));
        assert!(!completes_handshake(client, mismatched_server).await);
    }
}
