"""Django's SQLite backend on Pagefold: `{"ENGINE": "pagefold.django", "NAME": "shop"}`."""
