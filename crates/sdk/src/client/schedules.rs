//! The calls about cron schedules.

use gavel_proto::{
    DeleteScheduleRequest, DeleteScheduleResponse, GetScheduleRequest, ListSchedulesRequest, ListSchedulesResponse,
    PutScheduleRequest, Schedule, ScheduleSpec,
};

use super::{Client, Error};

impl Client {
    /// Creates or replaces a schedule. Putting the same spec again changes nothing, so a service may do so at each start.
    pub async fn put_schedule(&self, name: &str, spec: ScheduleSpec) -> Result<Schedule, Error> {
        self.unary("PutSchedule", name, &PutScheduleRequest { name: name.into(), spec: Some(spec) }).await
    }

    /// Reads a schedule. The answer reflects everything that was acknowledged before the call.
    pub async fn get_schedule(&self, name: &str) -> Result<Schedule, Error> {
        self.unary("GetSchedule", name, &GetScheduleRequest { name: name.into() }).await
    }

    /// Once this has returned, the schedule makes no more jobs. Those that it has made stay.
    pub async fn delete_schedule(&self, name: &str) -> Result<(), Error> {
        let request = DeleteScheduleRequest { name: name.into() };
        self.unary("DeleteSchedule", name, &request).await.map(|DeleteScheduleResponse {}| ())
    }

    /// Every schedule, in the order of their names.
    pub async fn list_schedules(&self) -> Result<Vec<Schedule>, Error> {
        let mut schedules = Vec::new();
        let mut request = ListSchedulesRequest { limit: Some(1000), page: String::new() };
        loop {
            let page: ListSchedulesResponse = self.unary("ListSchedules", "", &request).await?;
            schedules.extend(page.schedules);
            if page.next_page.is_empty() {
                return Ok(schedules);
            }
            request.page = page.next_page;
        }
    }
}
