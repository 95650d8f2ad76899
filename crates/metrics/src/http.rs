//! A read-only HTTP/1 server with one request for each connection.

use std::convert::Infallible;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::{ALLOW, CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

/// Further connections wait in the listen queue, so they take no descriptors from the data path.
const MAX_CONNECTION_COUNT: usize = 64;
const MAX_BUFFER_BYTES: usize = 16 << 10;
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PLAIN_TEXT_TYPE: &str = "text/plain; charset=utf-8";

/// The answer to a GET request.
pub enum Page {
    /// The result of [`Exposition::render_text`](crate::Exposition::render_text).
    Metrics(String),
    /// Status 200.
    Ok,
    /// Status 503, with the reason.
    Unavailable(String),
    NotFound,
}

/// Answers each request with `render_page(path)`, until the future is dropped.
pub async fn serve_pages<F>(
    listener: TcpListener,
    render_page: impl Fn(String) -> F + Clone + Send + Sync + 'static,
) where
    F: Future<Output = Page> + Send + 'static,
{
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    builder.keep_alive(false).max_buf_size(MAX_BUFFER_BYTES);
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTION_COUNT {
            connections.join_next().await;
        }
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                pagegate_transport::defer_log(move || {
                    tracing::warn!(%error, "cannot accept a connection on metrics_listen");
                });
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let render_page = render_page.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            let is_read = [Method::GET, Method::HEAD].contains(request.method());
            let page = is_read.then(|| render_page(request.uri().path().to_owned()));
            async move {
                Ok::<_, Infallible>(match page {
                    Some(page) => build_response(page.await),
                    None => build_method_error(),
                })
            }
        });
        let connection = builder.serve_connection(TokioIo::new(stream), service);
        connections.spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection));
    }
}

fn build_response(page: Page) -> Response<String> {
    let (status, content_type, body) = match page {
        Page::Metrics(text) => (StatusCode::OK, OPENMETRICS_TYPE, text),
        Page::Ok => (StatusCode::OK, PLAIN_TEXT_TYPE, "ok\n".to_owned()),
        Page::Unavailable(reason) => {
            (StatusCode::SERVICE_UNAVAILABLE, PLAIN_TEXT_TYPE, reason + "\n")
        }
        Page::NotFound => (StatusCode::NOT_FOUND, PLAIN_TEXT_TYPE, "not found\n".to_owned()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn build_method_error() -> Response<String> {
    let mut response = Response::new(String::new());
    *response.status_mut() = StatusCode::METHOD_NOT_ALLOWED;
    response.headers_mut().insert(ALLOW, HeaderValue::from_static("GET, HEAD"));
    response
}
