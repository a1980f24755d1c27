# The proxy served other machines without TLS

- **Found by** a model review of the known bugs.
- **Symptom:** `--listen` with any address only warned, so the network could read the token and alter answers.
- **Cause:** neither port has TLS.
- **Fix:** an address other than loopback is refused.
- **Test:** `proxy_refuses_to_listen_beyond_loopback`.
- **Cost:** a remote or containerized proxy needs a tunnel.
