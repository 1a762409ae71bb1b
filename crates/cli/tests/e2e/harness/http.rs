//! A plain HTTP client.

use reqwest::{Method, header::HeaderMap};
use serde_json::Value;

use super::{PATIENCE, assert_mentions};

/// The base URL of one node.
#[derive(Clone)]
pub struct Http(pub String);

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    /// Null if the text is not JSON.
    pub json: Value,
}

impl Http {
    pub async fn get(&self, path: &str) -> Answer {
        self.send(Method::GET, path, "").await
    }

    pub async fn put(&self, path: &str, body: impl ToString) -> Answer {
        self.send(Method::PUT, path, body).await
    }

    pub async fn send(&self, method: Method, path: &str, body: impl ToString) -> Answer {
        let client = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        let request = client.request(method, format!("{}{path}", self.0)).header("content-type", "application/json");
        let response = request.body(body.to_string()).send().await.unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let text = response.text().await.unwrap();
        Answer { status, headers, json: serde_json::from_str(&text).unwrap_or_default(), text }
    }
}

impl Answer {
    /// The body, given that the status is this one.
    #[track_caller]
    pub fn with_status(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        self.json
    }

    #[track_caller]
    pub fn is_problem(&self, status: u16, code: &str, words: &[&str]) {
        assert_eq!((self.status, self.json["code"].as_str()), (status, Some(code)), "{}", self.text);
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_mentions(self.json["detail"].as_str().unwrap(), words);
    }
}
