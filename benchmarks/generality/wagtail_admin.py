"""Wagtail's editor: a page is drafted, published, copied, moved, locked and deleted, beside documents and redirects."""

import sys

import common
from django_site import PASSWORD, Browser, start, urlpatterns

PARTS = ["contrib.redirects", "sites", "users", "snippets", "documents", "images", "search", "admin"]
start(
    [*(f"wagtail.{part}" for part in PARTS), "wagtail", "taggit"],
    MEDIA_ROOT=common.DATABASE.parent / "media",
    # By default each change is indexed in an FTS5 table. A site with a search server, or a nightly job, does without.
    WAGTAILSEARCH_BACKENDS={
        "default": {"BACKEND": "wagtail.search.backends.database", "AUTO_UPDATE": "--unindexed" not in sys.argv}
    },
    WAGTAIL_SITE_NAME="A site",
    WAGTAILADMIN_BASE_URL="http://localhost",
)

from django.contrib.auth.models import User
from django.core.files.uploadedfile import SimpleUploadedFile
from django.core.management import call_command
from django.db import transaction
from django.urls import include, path
from wagtail.documents.models import Document
from wagtail.models import Page, get_page_models

urlpatterns.append(path("admin/", include("wagtail.admin.urls")))
urlpatterns.append(path("documents/", include("wagtail.documents.urls")))
urlpatterns.append(path("", include("wagtail.urls")))
# A project has its own kinds of page. The plain one goes through the same code.
Page.is_creatable = True
assert Page in get_page_models()

SECTIONS = 20
NO_COMMENTS = {"comments-TOTAL_FORMS": 0, "comments-INITIAL_FORMS": 0}


def fill():
    call_command("migrate", verbosity=0)
    root = User.objects.create_superuser("root", password=PASSWORD)
    with transaction.atomic():
        home = Page.objects.get(slug="home")
        sections = [home.add_child(instance=Page(title=f"section{it}")) for it in range(SECTIONS)]
        for number in range(common.ROWS):
            page = sections[number % SECTIONS].add_child(instance=Page(title=f"old{number}"))
            page.save_revision(user=root, log_action=True)


def play(number):
    browser, name = Browser(), f"new{number}"
    browser.submit("/admin/login/", {"username": "root", "password": PASSWORD})
    here, there = (Page.objects.get(slug=f"section{(number + it) % SECTIONS}").id for it in (0, 1))
    fields = {"title": name, "slug": name, "search_description": "Some words. " * 500, **NO_COMMENTS}
    browser.submit(f"/admin/pages/add/wagtailcore/page/{here}/", fields)
    page = f"/admin/pages/{Page.objects.get(slug=name).id}"
    browser.submit(f"{page}/edit/", fields | {"title": "A draft"})
    browser.submit(f"{page}/edit/", fields | {"action-publish": "yes"})
    browser.submit(f"{page}/edit/", fields | {"slug": f"{name}-renamed", "action-publish": "yes"})
    browser.submit(f"{page}/copy/", {"new_title": name, "new_slug": f"{name}-copy", "new_parent_page": here})
    browser.submit(f"{page}/move/{there}/confirm/")
    for action in "lock", "unlock", "unpublish", "delete":
        browser.submit(f"{page}/{action}/")
    browser.submit("/admin/redirects/add/", {"old_path": f"/gone{number}", "redirect_link": "http://example.com"})
    upload = {"title": name, "file": SimpleUploadedFile(f"{name}.txt", b"text"), "tags": f"all, {name}"}
    browser.submit("/admin/documents/add/", upload)
    browser.submit(f"/admin/documents/delete/{Document.objects.get(title=name).id}/")
    browser.submit("/admin/logout/")


common.main(fill, play)
