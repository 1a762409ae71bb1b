//! Headless Chromium, driven through its DevTools pipe.

use std::{path::Path, process::Stdio};

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, ChildStdin, ChildStdout, Command},
    time::timeout,
};

use super::PATIENCE;

/// It wants its commands on descriptor 3, and answers on 4. As root it cannot have its sandbox.
const LAUNCH: &str = r#"exec chromium --headless --no-sandbox --disable-gpu --no-proxy-server --ignore-certificate-errors \
    --disable-background-networking --remote-debugging-pipe --window-size=1440,900 --user-data-dir="$0" \
    3<&0 4>&1 </dev/null >"$0.log" 2>&1"#;

pub struct Browser {
    commands: ChildStdin,
    answers: BufReader<ChildStdout>,
    session: Option<Value>,
    last_id: u64,
    /// Every address that a page has asked for.
    pub requests: Vec<String>,
    _process: Child,
}

impl Browser {
    pub async fn open(profile: &Path, address: &str) -> Self {
        let mut command = Command::new("bash");
        command.args(["-c", LAUNCH]).arg(profile).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.kill_on_drop(true).spawn().unwrap();
        let (commands, answers) = (process.stdin.take().unwrap(), BufReader::new(process.stdout.take().unwrap()));
        let mut browser =
            Self { commands, answers, session: None, last_id: 0, requests: Vec::new(), _process: process };
        let target = browser.send("Target.createTarget", json!({"url": "about:blank"})).await["targetId"].take();
        let attach = json!({"targetId": target, "flatten": true});
        browser.session = Some(browser.send("Target.attachToTarget", attach).await["sessionId"].take());
        for domain in ["Runtime", "Log", "Network"] {
            browser.send(&format!("{domain}.enable"), json!({})).await;
        }
        browser.go(address).await;
        browser
    }

    /// Fails the test if the page has thrown an exception, or broken its content security policy.
    async fn send(&mut self, method: &str, params: Value) -> Value {
        self.last_id += 1;
        let mut command = json!({"id": self.last_id, "method": method, "params": params});
        if let Some(session) = &self.session {
            command["sessionId"] = session.clone();
        }
        self.commands.write_all(format!("{command}\0").as_bytes()).await.expect("is chromium installed?");
        loop {
            let mut bytes = Vec::new();
            timeout(PATIENCE, self.answers.read_until(0, &mut bytes)).await.expect("Chromium hangs").unwrap();
            assert_eq!(bytes.pop(), Some(0), "Chromium is not running; scripts/test installs it");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            let params = &message["params"];
            match message["method"].as_str() {
                Some("Runtime.exceptionThrown") => panic!("the page threw {params}"),
                Some("Log.entryAdded") => assert_ne!(params["entry"]["source"], "security", "{params}"),
                Some("Network.requestWillBeSent") => {
                    self.requests.push(params["request"]["url"].as_str().unwrap().into())
                }
                None if message["id"] == self.last_id => return message["result"].take(),
                _ => {}
            }
        }
    }

    pub async fn go(&mut self, address: &str) {
        self.send("Page.navigate", json!({"url": address})).await;
    }

    /// Null if it throws.
    pub async fn evaluate(&mut self, expression: &str) -> Value {
        let params = json!({"expression": expression, "returnByValue": true});
        self.send("Runtime.evaluate", params).await["result"]["value"].take()
    }

    /// Waits until an element that matches shows all these words, and then evaluates `action` on it, as `it`.
    async fn find(&mut self, selector: &str, words: &[&str], action: &str) {
        let (all, words) = (format!("[...document.querySelectorAll({})]", json!(selector)), json!(words));
        let found = format!("{all}.find(it => {words}.every(word => it.innerText.includes(word)))");
        let expression = format!("(it => it != null && ({action}, true))({found})");
        let started = std::time::Instant::now();
        while self.evaluate(&expression).await != true {
            let page = self.evaluate("document.body.innerText").await;
            assert!(started.elapsed() < PATIENCE, "no {selector} shows {words}: {page}");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }

    pub async fn sees(&mut self, selector: &str, words: &[&str]) {
        self.find(selector, words, "null").await;
    }

    pub async fn click(&mut self, selector: &str, label: &str) {
        self.find(selector, &[label], "it.click()").await;
    }

    /// Types over what a field holds, and presses Enter.
    pub async fn enter(&mut self, selector: &str, text: &str) {
        self.find(selector, &[], "it.focus(), it.select()").await;
        self.send("Input.insertText", json!({"text": text})).await;
        self.press_enter().await;
    }

    pub async fn focus(&mut self, selector: &str, label: &str) {
        self.find(selector, &[label], "it.focus()").await;
    }

    pub async fn press_enter(&mut self) {
        self.send("Input.dispatchKeyEvent", json!({"type": "keyDown", "key": "Enter", "text": "\r"})).await;
    }

    pub async fn resize(&mut self, width: u32) {
        let metrics = json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        self.send("Emulation.setDeviceMetricsOverride", metrics).await;
    }
}
