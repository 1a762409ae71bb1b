//! Stands before every call and route: finds out who is calling, and holds them to the `rules`.

mod browsers;
mod holdings;
mod intake;
mod passes;
mod prompt;
mod rules;
mod visit;

use std::sync::Arc;

use axum::{
    body::Body,
    extract::{MatchedPath, Request},
    http::{HeaderMap, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use gavel_core::{CallerId, Names, QueueScope, handler};
use gavel_proto::{Code, Problem, limits, request};
use gavel_trust::token::Role;

pub use browsers::is_from_another_site;
pub(super) use holdings::Charge;
pub(super) use intake::Intake;
use passes::{Pass, unauthenticated};
pub(super) use passes::{Passes, Suspended};
use rules::Need;
pub(super) use rules::{is_proxied_write, proxied_routes};

use visit::Admission;
pub(super) use visit::{Room, Visit, Visitor};

use super::{
    drain::drain,
    failure::{is_grpc, no_such_method, no_such_path, refuse},
};
use crate::{meters::METERS, wire};

/// Whom a replica lets in.
#[derive(Clone)]
pub(super) enum Policy {
    Tokens(Arc<Passes>),
    /// Programs on its own machine.
    Loopback,
    /// Any program that can reach it.
    Insecure,
}

impl Policy {
    fn identify(&self, request: &Request) -> Result<Caller, Problem> {
        match self {
            Self::Tokens(_) => return self.identify_token(bearer(request.headers())),
            Self::Loopback => browsers::check_host(request)?,
            Self::Insecure => {}
        }
        browsers::check_origin(request).map(|()| Caller::UNRESTRICTED)
    }

    pub(super) fn identify_token(&self, token: Option<&str>) -> Result<Caller, Problem> {
        let Self::Tokens(passes) = self else { return Ok(Caller::UNRESTRICTED) };
        let token = token.ok_or_else(|| {
            unauthenticated(
                "this cluster needs a token from `gavel token create`; give it as --token-file, or as \
                 `Authorization: Bearer TOKEN`",
            )
        })?;
        Ok(Caller(Some(passes.check(token)?)))
    }
}

/// Whose request it is. It is among the extensions of each one that needs a token.
#[derive(Clone)]
pub(crate) struct Caller(Option<Arc<Pass>>);

impl Caller {
    /// Every caller of a replica that runs without security, and the replica itself.
    pub(super) const UNRESTRICTED: Self = Self(None);

    /// Checks a request, and translates it for the core.
    pub(super) fn request(&self, body: Option<request::Body>, cluster: &str) -> Result<handler::Request, Problem> {
        let Some((pass, item)) = self.0.as_ref().zip(body.as_ref()) else { return wire::request(body, cluster) };
        let (need, claimed) = rules::for_item(item);
        self.allow(need)?;
        if let Some(name) = claimed {
            self.check_name(name)?;
        }
        self.check_queues_in(item)?;
        let mut request = wire::request(body, cluster)?;
        if let (Some(scope), handler::Request::Call(call)) = (&pass.queues, &mut request) {
            call.limit_to(scope);
        }
        if let (Need::BeWorker, handler::Request::Call(call)) = (need, &mut request) {
            // Whose attempt it is can be told only when the transaction is applied.
            call.on_behalf_of = Some(pass.names.clone());
        }
        if let (Need::Steer, handler::Request::Call(call)) = (need, &mut request) {
            call.set_actor(self.actor());
        }
        if let handler::Request::WorkerCall(call) = &mut request
            && let handler::WorkerCall::Report(_, report) = &mut **call
        {
            report.workers = Some(pass.names.clone());
            report.queues = pass.queues.as_ref().map(|scope| scope.0.clone());
        }
        if let handler::Request::Inventory(inventory) = &mut request {
            inventory.token = Some(pass.claims.id.as_str().into());
        }
        Ok(request)
    }

    /// Checks a unary call that it makes on a stream, and returns the method's path.
    pub(super) fn check_unary(&self, method: &str) -> Result<&'static str, Problem> {
        let (path, need) = rules::for_unary_on_stream(method).ok_or_else(|| {
            let detail = format!("the method {method:.100} cannot be called on a stream; upgrade the cluster");
            Problem::new(Code::Invalid, detail)
        })?;
        self.allow_route(path, need).map(|()| path)
    }

    /// Checks that its token is for the shard, worker or gateway that it claims to be.
    pub(super) fn check_name(&self, name: &str) -> Result<(), Problem> {
        let Some(pass) = self.0.as_ref().filter(|pass| !pass.names.include(name)) else { return Ok(()) };
        let (role, own) = (pass.claims.role, &pass.claims.name);
        let detail = format!("this token is for the {role} {own:?}, not {name:.200}; use that name, or another token");
        Err(Problem::new(Code::Forbidden, detail))
    }

    /// The queues that it is limited to, if it is.
    pub(super) fn queues(&self) -> Option<&Arc<QueueScope>> {
        self.0.as_ref()?.queues.as_ref()
    }

    pub(super) fn may_use_queue(&self, queue: &str) -> bool {
        self.queues().is_none_or(|scope| scope.includes(queue))
    }

    pub(super) fn check_queue(&self, queue: &str) -> Result<(), Problem> {
        self.queues().map_or(Ok(()), |scope| scope.check(queue).map_err(wire::problem))
    }

    /// Checks the queues that an item names. The handler checks those of jobs that it names by their keys.
    fn check_queues_in(&self, item: &request::Body) -> Result<(), Problem> {
        let check = |job: &gavel_proto::JobSpec| self.check_queue(&job.queue);
        match item {
            request::Body::SubmitJob(submit) => submit.job.iter().try_for_each(check),
            request::Body::SubmitTransaction(submit) => {
                submit.transaction.iter().flat_map(|transaction| &transaction.jobs).try_for_each(check)
            }
            request::Body::TakeJob(take) => self.check_queue(&take.queue),
            request::Body::OpenWorker(open) => open.queues.iter().try_for_each(|queue| self.check_queue(queue)),
            _ => Ok(()),
        }
    }

    fn allow_route(&self, path: &str, need: Need) -> Result<(), Problem> {
        self.allow(need)?;
        match self.queues() {
            Some(scope) if !rules::takes_limited_tokens(path, need) => Err(wire::problem(scope.refusal())),
            _ => Ok(()),
        }
    }

    pub(super) fn check_participant(&self) -> Result<(), Problem> {
        self.allow(Need::Participate)
    }

    /// The workers that it may speak for, if not any.
    pub(super) fn worker_names(&self) -> Result<Option<Names>, Problem> {
        self.why_lapsed().map_or(Ok(()), Err)?;
        self.allow(Need::BeWorker).map(|()| self.0.as_ref().map(|pass| pass.names.clone()))
    }

    fn has_role(&self, role: Role) -> bool {
        self.0.as_ref().is_some_and(|pass| pass.claims.role == role)
    }

    fn allow(&self, need: Need) -> Result<(), Problem> {
        let Some(pass) = &self.0 else { return Ok(()) };
        if need.roles().contains(&pass.claims.role) {
            // Apart from its status, a replica does the rest only once it has caught up.
            let is_served_while_behind = matches!(need, Need::View | Need::Operate | Need::BackUp);
            return if is_served_while_behind { pass.amnesia.check(&pass.claims) } else { Ok(()) };
        }
        let (role, allowed) = (pass.claims.role, Vec::from_iter(need.roles().iter().map(Role::to_string)).join(" or "));
        Err(Problem::new(Code::Forbidden, format!("the role {role} may not do this; use a token for {allowed}")))
    }

    pub(super) fn has_lapsed(&self) -> bool {
        self.0.as_ref().is_some_and(|pass| pass.lapsed.is_cancelled())
    }

    pub(super) fn why_lapsed(&self) -> Option<Problem> {
        self.0.as_ref()?.why_lapsed.get().cloned()
    }

    /// What is recorded of it when it cancels, aborts, retries or removes something.
    pub(super) fn actor(&self) -> Option<gavel_core::Actor> {
        let claims = &self.0.as_ref()?.claims;
        Some(format!("the {} {:?} (token {})", claims.role, claims.name, claims.id).into())
    }

    /// What its token is revoked by.
    pub(super) fn token_id(&self) -> Option<&str> {
        self.0.as_ref().map(|pass| pass.claims.id.as_str())
    }

    pub(super) fn id(&self) -> CallerId {
        self.0.as_ref().map(|pass| pass.caller).unwrap_or_default()
    }

    /// What a gateway shows to a replica on the caller's behalf.
    pub(super) fn token(&self) -> Option<Arc<str>> {
        self.0.as_ref().map(|pass| pass.token.clone())
    }

    /// Waits until its token is no longer good, and says why.
    pub(super) async fn lapse(&self) -> Problem {
        let Some(pass) = &self.0 else { return std::future::pending().await };
        // A child of its own, or each poll would take a lock that the token's thousands of streams share.
        pass.lapsed.child_token().cancelled().await;
        pass.why_lapsed.get().expect("it is set first").clone()
    }
}

pub(super) async fn guard(mut request: Request, next: Next) -> Response {
    let Admission { caller, charge } = request.extensions_mut().remove().expect("its connection adds it");
    // It may have waited for the pool.
    let caller = caller.and_then(|caller| caller.why_lapsed().map_or(Ok(caller), Err));
    let Some(call) = charge.and_then(Arc::into_inner) else { return serve(caller, request, None, next).await };
    let (has_many_answers, is_grpc) = (rules::has_many_answers(request.uri().path()), is_grpc(request.headers()));
    let buffer = request.extensions().get::<Visit>().expect("its connection adds it").open_buffer();
    let response = serve(caller, request, Some(buffer), next).await;
    if has_many_answers {
        call.answer_often(response)
    } else {
        call.answer_once(response).await.unwrap_or_else(|problem| refuse(problem, is_grpc))
    }
}

async fn serve(caller: Result<Caller, Problem>, mut request: Request, buffer: Option<Charge>, next: Next) -> Response {
    let path = request.uri().path();
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let is_grpc = is_grpc(request.headers());
    let http_rule = rules::for_http(request.method().as_str(), route).map(|need| (route, need));
    let Some((ruled_path, need)) = http_rule.or_else(|| Some((path, rules::for_grpc(path)?))) else {
        return match (request.method(), request.uri()) {
            _ if is_grpc => tonic::Status::unimplemented("there is no such call").into_http::<Body>(),
            (method, uri) if rules::has_route(route) => no_such_method(method, uri).into_response(),
            (_, uri) => no_such_path(uri).into_response(),
        };
    };
    let caller = caller.and_then(|caller| caller.allow_route(ruled_path, need).map(|()| caller));
    let is_stream = rules::is_streaming(path);
    request = request.map(|body| prompt::require(body, is_stream, buffer));
    let problem = match caller {
        Ok(caller) => {
            request.extensions_mut().insert(caller.clone());
            tokio::select! {
                biased;
                response = next.run(request) => return response,
                why = caller.lapse() => Problem::new(Code::OutcomeUnknown, format!("the call was cut short: {}", why.detail)),
            }
        }
        Err(problem) if need == Need::Nothing && matches!(problem.code(), Code::Unauthenticated | Code::Overloaded) => {
            return next.run(request).await;
        }
        Err(problem) => {
            METERS.note_refusal(&problem);
            if !is_grpc {
                let _ = drain(request.into_body(), 0, limits::FRAME_BYTES).await;
            }
            problem
        }
    };
    refuse(problem, is_grpc)
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
