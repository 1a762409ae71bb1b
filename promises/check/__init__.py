"""Judges a record. It knows only the record, the timetable and what the documents promise."""
