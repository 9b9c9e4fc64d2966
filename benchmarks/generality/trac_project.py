"""Trac, whose SQL is written by hand: tickets, comments, wiki pages, milestones and sessions, through its models."""

import shutil

import common
from trac.env import Environment
from trac.ticket.model import Milestone, Ticket
from trac.web.session import DetachedSession
from trac.wiki.model import WikiPage

PROJECT = common.DATABASE.parent / "project"


def open_ticket(project, number):
    ticket = Ticket(project)
    ticket.populate({"summary": f"Bug {number}", "reporter": "ann", "status": "new", "description": "Words. " * 50})
    ticket.insert()
    return ticket


def fill():
    shutil.rmtree(PROJECT, ignore_errors=True)
    project = Environment(PROJECT, create=True, options=[("trac", "database", f"sqlite:{common.DATABASE}")])
    with project.db_transaction:
        for number in range(common.ROWS):
            open_ticket(project, number).save_changes("bo", "Seen.")
    project.shutdown()


def play(number):
    project, name = Environment(PROJECT), f"New{number}"
    session = DetachedSession(project, name)
    session["email"] = "ann@example.com"
    session.save()
    milestone = Milestone(project)
    milestone.name = name
    milestone.insert()
    ticket = open_ticket(project, number)
    ticket["milestone"], ticket["status"] = name, "accepted"
    ticket.save_changes("bo", "Mine.")
    ticket.modify_comment(ticket.get_change(1)["date"], "bo", "Ours.")
    ticket.save_changes("ann", "Thanks.")
    ticket.delete_change(2)
    open_ticket(project, number).delete()
    page = WikiPage(project, name)
    for text in "A start.", "Many words. " * 1000:
        page.text = text
        page.save("ann", "An edit")
    page.rename(f"{name}Renamed")
    page.delete(1)
    milestone.name = f"{name}Renamed"
    milestone.update()
    project.shutdown()


common.main(fill, play)
