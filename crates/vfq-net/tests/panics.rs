//! A panic in the handler of one request.

use vfq_core::keys::SecretKey;
use vfq_net::{Endpoint, Link, LinkError, LinkOptions, Listener, serve_requests};
use vfq_protocol::{Request, RequestError, Response};

#[tokio::test]
async fn panic_in_a_handler_fails_only_its_request() {
    let [server_key, client_key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let mut listener = Listener::bind("127.0.0.1:0", &server_key, |_| Ok(())).unwrap();
    let address = listener.local_address().unwrap().to_string();
    tokio::spawn(async move {
        serve_requests(listener.accept().await.0, |request, _| {
            assert!(!matches!(request, Request::FollowFrom(0)), "before the future");
            async move {
                tokio::task::yield_now().await;
                assert!(!matches!(request, Request::FollowFrom(1)), "in the future");
                Ok(Response::Done)
            }
        })
        .await
    });
    let endpoint = Endpoint { address, public_key: server_key.public_key() };
    let link = Link::new(endpoint, client_key, LinkOptions::default());
    for index in 0..2 {
        let result = link.call(Request::FollowFrom(index)).await;
        assert!(
            matches!(&result, Err(LinkError::Request(RequestError::Unavailable(text))) if text.contains("internal error")),
            "{result:?}"
        );
    }
    assert!(matches!(link.call(Request::FollowFrom(2)).await, Ok(Response::Done)));
}
